package io.foreflow.controller.lineage;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.status.Upload;
import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes OpenLineage events. Senders cannot follow a leader, so they send each event to every replica. Each holds what is new until
 * it sees that stored, and stores it if it leads. So an event that comes during an election is not lost.
 */
public final class LineageIntake implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LineageIntake.class);

    /** Enough for a DAG of 20,000 tasks. */
    private static final int EVENT_MAX_BYTES = 8 << 20;

    /** For the events that wait, and those of the last second. */
    private static final int ALLOWANCE_BYTES = 16 << 20;

    /** A smaller event counts as this, which allows about 1,000 a second. */
    private static final int CHARGE_MIN_BYTES = 16 << 10;

    /** With the one declaration that passes it, a change stays below the largest entry of the replicated log. */
    private static final int CHANGE_BYTES = 1_000_000;

    /** So that dropping old declarations takes few entries of its own. */
    private static final Duration EXPIRY_SLACK = Duration.ofHours(1);

    private static final int UNSTORED_WARNING_SECONDS = 60;

    private static final Reply STORED = Reply.text(Reply.OK, "stored");
    private static final Reply HELD =
            Reply.text(202, "held in case this replica is elected. Only the leader stores it, so send it to each");

    /** The replicated log, as far as this needs it. */
    public interface Leader {
        boolean leads();

        /** Blocks until the change is durable and applied. Throws {@link CompletionException} if this replica does not lead. */
        void commit(DeclarationsChange change);
    }

    private final Declarations stored;
    private final Leader leader;
    private final MeterRegistry metrics;
    private final Semaphore allowance = new Semaphore(ALLOWANCE_BYTES);
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("lineage", true));

    // The thread's.
    private final Declarations held = new Declarations();
    private List<Declaration> oldestHeld = List.of();
    private int oldestHeldSeconds;

    public LineageIntake(Declarations stored, Foresight foresight, Leader leader, StatusServer status) {
        this.stored = stored;
        this.leader = leader;
        metrics = status.metrics();
        status.upload("/api/v1/lineage", EVENT_MAX_BYTES, this::admit)
                .slowGet(
                        "/api/dag",
                        thread,
                        query -> leader.leads()
                                ? Reply.json(foresight.scheduledTasks())
                                : Reply.text(503, "this replica does not lead"));
        thread.scheduleWithFixedDelay(
                Chores.guarded("Storing lineage events", this::storeWhatIsLeft), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private CompletableFuture<Reply> admit(Upload event) {
        int charge = Math.max(CHARGE_MIN_BYTES, event.body().length);
        if (!allowance.tryAcquire(charge)) {
            // OpenLineage's Python client tries again after a 503, and not after a 429.
            return CompletableFuture.completedFuture(
                    counted(Reply.text(503, "over 1,000 events or 16 MB came within a second; send it again")));
        }
        // Storing is a turn of its own, so that all the events that have come meanwhile share one entry of the log.
        return CompletableFuture.supplyAsync(() -> hold(event), thread)
                .thenApplyAsync(
                        reply -> counted(reply.equals(HELD) && leader.leads() && store() ? STORED : reply), thread)
                .whenComplete(
                        (reply, failure) -> thread.schedule(() -> allowance.release(charge), 1, TimeUnit.SECONDS));
    }

    private Reply hold(Upload event) {
        if (!List.of("", "identity", "gzip").contains(event.encoding())) {
            return Reply.text(415, "an event must be plain or packed with gzip");
        }
        InputStream sent = new ByteArrayInputStream(event.body());
        List<Declaration> declared;
        try (InputStream in = event.encoding().equals("gzip") ? new GZIPInputStream(sent) : sent) {
            byte[] json = in.readNBytes(EVENT_MAX_BYTES + 1);
            if (json.length > EVENT_MAX_BYTES) {
                return Reply.text(413, "an event may have 8 MB once it is unpacked");
            }
            declared = LineageEvent.read(json, System.currentTimeMillis());
        } catch (IOException e) {
            return Reply.text(400, "the event cannot be read: " + e.getMessage());
        } catch (BadInputException refusal) {
            return Reply.text(400, String.valueOf(refusal.getMessage()));
        }
        if (!declared.isEmpty() && declared.get(0).getAtMillis() < keepFromMillis()) {
            return Reply.text(400, "eventTime is over " + Declarations.KEPT.toDays() + " days ago");
        }
        held.apply(DeclarationsChange.newBuilder().addAllDeclarations(declared).build());
        return HELD;
    }

    /** Returns false if this replica has ceased to lead. */
    private boolean store() {
        try {
            DeclarationsChange.Builder change = DeclarationsChange.newBuilder().setKeepFromMillis(keepFromMillis());
            List<Declaration> news = dropStored();
            int bytes = 0;
            for (int i = 0; i < news.size(); i++) {
                bytes += news.get(i).getSerializedSize();
                change.addDeclarations(news.get(i));
                if (bytes >= CHANGE_BYTES || i == news.size() - 1) {
                    leader.commit(change.build());
                    change.clearDeclarations();
                    bytes = 0;
                }
            }
            news.forEach(held::drop);
            if (stored.hasOlderThan(change.getKeepFromMillis() - EXPIRY_SLACK.toMillis())) {
                leader.commit(change.build());
            }
            return true;
        } catch (CompletionException deposed) {
            LOG.debug("The next leader may hold these events too", deposed);
            return false;
        }
    }

    /** Returns what is still held. */
    private List<Declaration> dropStored() {
        long fromMillis = keepFromMillis();
        held.all().stream()
                .filter(declaration -> !stored.isNews(declaration) || declaration.getAtMillis() < fromMillis)
                .forEach(held::drop);
        return held.all();
    }

    private void storeWhatIsLeft() {
        if (leader.leads()) {
            store();
        }
        List<Declaration> oldest = dropStored().stream().limit(1).toList();
        oldestHeldSeconds = oldest.equals(oldestHeld) ? oldestHeldSeconds + 1 : 0;
        oldestHeld = oldest;
        if (!oldest.isEmpty() && oldestHeldSeconds == UNSTORED_WARNING_SECONDS) {
            LOG.warn(
                    "No leader has stored a lineage event of {} that this replica was sent. Send each event to every controller",
                    Instant.ofEpochMilli(oldest.get(0).getAtMillis()));
        }
    }

    private static long keepFromMillis() {
        return System.currentTimeMillis() - Declarations.KEPT.toMillis();
    }

    private Reply counted(Reply reply) {
        Counter.builder("foreflow.lineage.events")
                .description("OpenLineage events, by the HTTP status that they got")
                .tag("status", Integer.toString(reply.code()))
                .register(metrics)
                .increment();
        return reply;
    }
}
