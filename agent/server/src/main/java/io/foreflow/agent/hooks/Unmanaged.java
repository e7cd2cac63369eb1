package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Recent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Notices applications whose fetches stay unmanaged, whatever the cause. A few are so in any job, as when a shuffle is deleted
 * under them, so it takes over a fifth of the blocks for some seconds. Safe from any thread.
 */
final class Unmanaged {
    /** Stands for the application of a call that the agent cannot place. */
    static final String UNKNOWN = "(unknown)";

    private static final long LASTING_NANOS = Duration.ofSeconds(2).toNanos();

    /** With no block missed for so long, a managed one shows that the trouble is over. */
    private static final long MENDED_NANOS = Duration.ofSeconds(5).toNanos();

    /** Without one, it is shown for long enough for an alert to fire. */
    private static final long SHOWN_NANOS = Duration.ofMinutes(10).toNanos();

    private static final int MANAGED_PER_MISSED = 4;

    /** Each becomes a series of a metric. */
    private static final int APPLICATIONS_MAX = 32;

    private static final class Spell {
        long firstNanos;
        long lastNanos;

        /** How many managed blocks would outweigh those that were missed. */
        long owedBlocks;
    }

    private final Map<String, Spell> spells = new Recent<>(APPLICATIONS_MAX);
    private final LongSupplier clockNanos;

    Unmanaged(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    synchronized void missed(String application, int blocks) {
        long nowNanos = forgetOld();
        Spell spell = spells.computeIfAbsent(application, name -> new Spell());
        spell.firstNanos = spell.owedBlocks == 0 ? nowNanos : spell.firstNanos;
        spell.lastNanos = nowNanos;
        spell.owedBlocks += (long) MANAGED_PER_MISSED * Math.max(1, blocks);
    }

    synchronized void managed(String application, int blocks) {
        Spell spell = spells.get(application);
        if (spell != null) {
            spell.owedBlocks -= blocks;
            if (spell.owedBlocks <= 0 || clockNanos.getAsLong() - spell.lastNanos >= MENDED_NANOS) {
                spells.remove(application);
            }
        }
        if (!spells.isEmpty() && !application.equals(UNKNOWN)) {
            managed(UNKNOWN, blocks);
        }
    }

    synchronized List<String> applications() {
        forgetOld();
        return spells.entrySet().stream()
                .filter(spell -> spell.getValue().lastNanos - spell.getValue().firstNanos >= LASTING_NANOS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** Returns the time. */
    private long forgetOld() {
        long nowNanos = clockNanos.getAsLong();
        spells.values().removeIf(spell -> nowNanos - spell.lastNanos >= SHOWN_NANOS);
        return nowNanos;
    }
}
