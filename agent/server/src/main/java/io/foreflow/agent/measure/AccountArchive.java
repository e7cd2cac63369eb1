package io.foreflow.agent.measure;

import io.foreflow.common.status.Intervals;
import io.foreflow.wire.SavedAccounts;
import io.foreflow.wire.ShuffleReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries what was measured of each shuffle from one agent of a host to the next, so that a new leader can hear of it.
 * The agent's event loop owns it, and never waits for the file. A file that is lost costs only those figures.
 */
public final class AccountArchive {
    private static final Logger LOG = LoggerFactory.getLogger(AccountArchive.class);

    /** In a longer pause, an agent that saved nothing here may have served. */
    private static final long RESTART_MAX_MILLIS = 10_000;

    /** From an agent's start until it has found the host's outputs, and the hooks have found it. */
    private static final long STARTING_MILLIS = 5000;

    private static final int RESTARTS_MAX = 8;

    private final Intervals restarts = new Intervals(RESTARTS_MAX);
    private final Optional<Path> file;
    private final FetchMeter meter;
    private final long incarnation;
    private final Executor disk;
    /** The latest agent's first. Their ages are as of {@link #inheritedNanos}. */
    private List<ShuffleReport> inherited = List.of();

    private long inheritedNanos;
    private long knownSinceNanos;
    private int told;
    private boolean loaded;
    private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
    /** The disk's thread owns it. */
    private boolean failing;

    /** {@code disk} runs one task at a time, in order. */
    public AccountArchive(Optional<Path> file, FetchMeter meter, long incarnation, Executor disk) {
        this.file = file;
        this.meter = meter;
        this.incarnation = incarnation;
        this.disk = disk;
    }

    /** Call it once the last agent has ended. */
    public void load(Executor loop, long nowNanos) {
        knownSinceNanos = nowNanos;
        long nowMillis = System.currentTimeMillis();
        file.ifPresent(path -> CompletableFuture.supplyAsync(() -> takeOver(path), disk)
                .thenAcceptAsync(
                        found -> {
                            found.ifPresent(saved -> inherit(saved, nowNanos, nowMillis));
                            loaded = true;
                        },
                        loop)
                .exceptionally(failure -> {
                    LOG.warn("Cannot take over the last agent's accounts of shuffles", failure);
                    return null;
                }));
    }

    /** How far back this host's accounts reach with no gap but those of {@link #restartAgesMillis}. */
    public long knownAgeMillis(long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - knownSinceNanos);
    }

    /** See {@code AgentReport.forgotten_age_millis}. */
    public OptionalLong forgottenAgeMillis(long nowNanos) {
        return meter.forgottenNanos.stream()
                .map(nanos -> TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos))
                .findAny();
    }

    /** When the host served with no agent to see it, within the time that its accounts reach. See {@link Intervals#ages}. */
    public List<Long> restartAgesMillis(long nowNanos) {
        return restarts.ages(TimeUnit.NANOSECONDS.toMillis(nowNanos));
    }

    /** Up to {@code limit} of the earlier agents' accounts that the leader has not been told. */
    public List<ShuffleReport> takeUnreported(int limit, long nowNanos) {
        int from = told;
        told = Math.min(inherited.size(), from + limit);
        return aged(inherited.subList(from, told), nowNanos).toList();
    }

    public void reportAllAgain() {
        told = 0;
    }

    /** Call it every few seconds. It does nothing if nothing has changed, or the disk is busy with the last. */
    public void saveIfIdle(long nowNanos) {
        if (loaded && saving.isDone() && meter.takeChanged()) {
            saving = save(nowNanos, false);
        }
    }

    /** Call it as the agent stops. Completes once all is in the file, or cannot be. The next agent goes by its date. */
    public CompletableFuture<Void> save(long nowNanos) {
        // Or a routine save could follow, and hide that nothing is missing.
        meter.takeChanged();
        return save(nowNanos, true);
    }

    private CompletableFuture<Void> save(long nowNanos, boolean complete) {
        if (!loaded) {
            return CompletableFuture.completedFuture(null);
        }
        Stream<ShuffleReport> own = meter.reports(nowNanos).map(report -> report.toBuilder()
                .setIncarnation(incarnation)
                .clearHeld()
                .clearReading()
                .clearSending()
                .build());
        List<ShuffleReport> all = Stream.concat(own, aged(inherited, nowNanos)).toList();
        all.stream()
                .skip(FetchMeter.SHUFFLES_MAX)
                .forEach(dropped ->
                        meter.forgot(nowNanos - TimeUnit.MILLISECONDS.toNanos(dropped.getFirstSeenAgeMillis())));
        SavedAccounts.Builder accounts = SavedAccounts.newBuilder()
                .setSavedMillis(System.currentTimeMillis())
                .setKnownAgeMillis(knownAgeMillis(nowNanos))
                .setComplete(complete)
                .addAllRestartAgeMillis(restartAgesMillis(nowNanos))
                .addAllShuffles(all.stream().limit(FetchMeter.SHUFFLES_MAX).toList());
        forgottenAgeMillis(nowNanos).ifPresent(accounts::setForgottenAgeMillis);
        return CompletableFuture.runAsync(() -> write(file.orElseThrow(), accounts.build()), disk);
    }

    private void inherit(SavedAccounts saved, long thenNanos, long thenMillis) {
        inherited = saved.getShufflesList();
        long pauseMillis = Math.max(0, thenMillis - saved.getSavedMillis());
        inheritedNanos = thenNanos - TimeUnit.MILLISECONDS.toNanos(pauseMillis);
        if (saved.hasForgottenAgeMillis()) {
            meter.forgot(inheritedNanos - TimeUnit.MILLISECONDS.toNanos(saved.getForgottenAgeMillis()));
        }
        if (saved.getComplete() && pauseMillis <= RESTART_MAX_MILLIS) {
            knownSinceNanos = inheritedNanos - TimeUnit.MILLISECONDS.toNanos(saved.getKnownAgeMillis());
            long stoppedMillis = TimeUnit.NANOSECONDS.toMillis(inheritedNanos);
            restarts.addAges(saved.getRestartAgeMillisList(), stoppedMillis);
            restarts.add(stoppedMillis, stoppedMillis + pauseMillis + STARTING_MILLIS);
        }
    }

    private Stream<ShuffleReport> aged(List<ShuffleReport> reports, long nowNanos) {
        long millis = TimeUnit.NANOSECONDS.toMillis(nowNanos - inheritedNanos);
        return reports.stream().map(report -> {
            ShuffleReport.Builder older = report.toBuilder()
                    .setFirstSeenAgeMillis(report.getFirstSeenAgeMillis() + millis)
                    .setFirstReducerAgeMillis(report.getFirstReducerAgeMillis() + millis);
            if (report.hasFirstFetchAgeMillis()) {
                older.setFirstFetchAgeMillis(report.getFirstFetchAgeMillis() + millis)
                        .setLastFetchAgeMillis(report.getLastFetchAgeMillis() + millis);
            }
            older.clearFetchingAgeMillis();
            report.getFetchingAgeMillisList().forEach(age -> older.addFetchingAgeMillis(age + millis));
            return older.build();
        });
    }

    /** This agent may be killed before its own first save. */
    private Optional<SavedAccounts> takeOver(Path path) {
        Optional<SavedAccounts> found = read(path);
        found.filter(SavedAccounts::getComplete)
                .ifPresent(
                        saved -> write(path, saved.toBuilder().clearComplete().build()));
        return found;
    }

    private static Optional<SavedAccounts> read(Path path) {
        try {
            // A power loss may leave the file empty, which parses.
            return Optional.of(SavedAccounts.parseFrom(Files.readAllBytes(path)))
                    .filter(saved -> saved.getSavedMillis() > 0);
        } catch (NoSuchFileException first) {
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so `explain` may lack what the last agent measured: {}", path, e.toString());
            return Optional.empty();
        }
    }

    /** It is not flushed, which could hold up the shuffles on the same disk. */
    private void write(Path path, SavedAccounts accounts) {
        try {
            Files.createDirectories(path.toAbsolutePath().resolveSibling(""));
            Path draft = Files.write(path.resolveSibling(path.getFileName() + ".new"), accounts.toByteArray());
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot write {}, so a restart may cost `explain` its figures: {}", path, e.toString());
            }
            failing = true;
        }
    }
}
