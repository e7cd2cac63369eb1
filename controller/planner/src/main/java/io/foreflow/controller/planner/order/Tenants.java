package io.foreflow.controller.planner.order;

import io.foreflow.controller.planner.demand.ShuffleState;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives the first turn to the tenant that has had least. Each byte that is fetched costs its tenant the time that the
 * cluster has lately taken for one. What they have queued does not count, so neither many jobs nor small ones gain anything.
 */
final class Tenants {
    private static final double BORROWED_MAX_SECONDS = 20;

    /**
     * The most that one tenant can be owed, so that it cannot save up while its maps run and then shut others out. A
     * borrower is stopped only after its bytes have been reported, and must pay for those too.
     */
    private static final double OWED_MAX_SECONDS = BORROWED_MAX_SECONDS + 5;

    /** Bytes are reported in lumps, and a lump must cost as much as the same bytes in pieces. So prices change slowly. */
    private static final double PRICE_MEMORY_SECONDS = 20;

    /** How much less each tenant with work has had than the one that has had most. */
    private final Object2DoubleOpenHashMap<String> owedSeconds = new Object2DoubleOpenHashMap<>();

    private final Object2IntOpenHashMap<String> turns = new Object2IntOpenHashMap<>();
    private List<ShuffleState> charged = List.of();
    private double owedMostSeconds;
    private long chargedNanos;
    private double recentSeconds;
    private double recentBytes;

    /** Takes every shuffle that has work, with its rule. A tenant that had none starts level with the most owed. */
    void charge(List<ShuffleState> shuffles, long nowNanos) {
        Object2LongOpenHashMap<String> fetchedBytes = new Object2LongOpenHashMap<>();
        // Those that have ended since the last round have their last bytes to pay for.
        for (ShuffleState shuffle :
                Stream.concat(charged.stream(), shuffles.stream()).toList()) {
            long bytes = Math.max(0, shuffle.chargedRemainingBytes - shuffle.remainingBytes);
            shuffle.chargedRemainingBytes = shuffle.remainingBytes;
            fetchedBytes.addTo(shuffle.rule.tenant(), bytes);
        }
        charged = List.copyOf(shuffles);
        // Deleted files look like fetched ones, and must not set the price for minutes.
        long mostBytes = recentBytes < 1 ? Long.MAX_VALUE : (long) Math.ceil(recentBytes);
        fetchedBytes.replaceAll((tenant, bytes) -> Math.min(bytes, mostBytes));
        long allBytes = fetchedBytes.values().longStream().sum();
        double seconds = owedSeconds.isEmpty() ? 0 : (double) (nowNanos - chargedNanos) / 1e9;
        double kept = StrictMath.exp(-seconds / PRICE_MEMORY_SECONDS);
        chargedNanos = nowNanos;
        recentSeconds = kept * recentSeconds + seconds;
        recentBytes = kept * recentBytes + (double) allBytes;
        double secondsPerByte = allBytes == 0 ? 0 : recentSeconds / recentBytes;
        owedSeconds.keySet().retainAll(fetchedBytes.keySet());
        for (String tenant : fetchedBytes.keySet()) {
            double before = owedSeconds.getOrDefault(tenant, owedMostSeconds);
            owedSeconds.put(tenant, before - secondsPerByte * (double) fetchedBytes.getLong(tenant));
        }
        double least = owedSeconds.values().doubleStream().min().orElse(0);
        owedSeconds.replaceAll((tenant, owed) -> Math.min(OWED_MAX_SECONDS, owed - least));
        owedMostSeconds = owedSeconds.values().doubleStream().max().orElse(0);

        turns.clear();
        owedSeconds.keySet().stream()
                .sorted(Comparator.<String>comparingDouble(tenant -> -owedSeconds.getDouble(tenant))
                        .thenComparing(Comparator.naturalOrder()))
                .forEachOrdered(tenant -> turns.put(tenant, turns.size()));
    }

    /** From 0, which goes first. */
    int turn(String tenant) {
        return turns.getInt(tenant);
    }

    /** Whether it may go out of turn, and pay later. */
    boolean mayBorrow(String tenant) {
        return owedMostSeconds - owedSeconds.getDouble(tenant) < BORROWED_MAX_SECONDS;
    }
}
