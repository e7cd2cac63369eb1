package io.foreflow.controller.lineage;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.status.Upload;
import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.HeapRoom;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes OpenLineage events on any replica, and drops those that are past keeping. */
public final class LineageIntake implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LineageIntake.class);

    /** Enough for a DAG of 20,000 tasks. */
    private static final int EVENT_MAX_BYTES = 8 << 20;

    /** Reading a larger one makes tens of megabytes of garbage. */
    private static final int LARGE_EVENT_BYTES = 1 << 20;

    /** For the events that wait, and those of the last second. */
    private static final int ALLOWANCE_BYTES = 16 << 20;

    /** A smaller event counts as this, which allows about 1,000 a second. */
    private static final int CHARGE_MIN_BYTES = 16 << 10;

    /** So that dropping old declarations takes few entries of its own. */
    private static final Duration EXPIRY_SLACK = Duration.ofHours(1);

    /** The largest graph takes two seconds to build. */
    private static final long GRAPH_REST_MILLIS = 10_000;

    /** How often a follower looks whether the leader has stored an event whose sender waits. */
    private static final long LOOK_MILLIS = 10;

    private static final Reply TOO_MANY =
            Reply.text(503, "over 1,000 events or 16 MB came within a second; send it again");

    /** The replicated log, as far as this needs it. */
    public interface Leader {
        boolean leads();

        /** Asks the quorum, since a replica that was paused or cut off believes for a moment that it still leads. */
        boolean isConfirmed();

        /** Blocks until the change is durable and applied. Throws {@link CompletionException} if this replica does not lead. */
        void commit(DeclarationsChange change);

        /** Whether it knows of another replica that leads. */
        boolean followsAnother();

        /** Whether the cluster has no other replica. */
        boolean isAlone();

        /**
         * Sends that replica's {@link LineageIntake#takeOffered} events' statements, or else the time from which this one would
         * keep them. It may be lost.
         */
        void offer(DeclarationsChange change);
    }

    private final Declarations stored;
    private final Leader leader;
    private final MeterRegistry metrics;
    private final Semaphore allowance = new Semaphore(ALLOWANCE_BYTES);
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("lineage", true));

    private final ScheduledExecutorService graphThread = Chores.thread("task-graph");

    /** What a follower last said, so that no controller's clock drops an event by itself. */
    private volatile long secondedKeepFromMillis;

    // The first thread's.
    private final UnstoredEvents unstored;
    private final EventAges ages;
    private boolean isAdvanceDue;

    public LineageIntake(Declarations stored, Foresight foresight, Leader leader, StatusServer status) {
        this.stored = stored;
        this.leader = leader;
        unstored = new UnstoredEvents(stored, leader, System::nanoTime);
        ages = new EventAges(stored, System::currentTimeMillis, System::nanoTime);
        metrics = status.metrics();
        status.upload("/api/v1/lineage", EVENT_MAX_BYTES, event -> admit(event.body().length, () -> take(event))
                        .thenApply(this::counted))
                .slowGet("/api/dag", graphThread, query -> describe(foresight));
        stored.renewGraphApart();
        Chores.repeat(graphThread, 1000, GRAPH_REST_MILLIS, "Building the graph of tasks", stored::renewGraph);
        Chores.repeat(thread, 1000, 1000, "Keeping lineage events", this::keepUp);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        graphThread.shutdownNow();
    }

    private Reply describe(Foresight foresight) {
        if (!leader.isConfirmed()) {
            return Reply.text(503, "this replica does not lead");
        }
        stored.renewGraph();
        return Reply.json(foresight.scheduledTasks());
    }

    /** Takes what a follower was sent. That one answers the sender once it sees it stored. It never blocks. */
    public void takeOffered(DeclarationsChange change) {
        if (change.getDeclarationsCount() == 0) {
            secondedKeepFromMillis = change.getKeepFromMillis();
        } else {
            admit(change.getSerializedSize(), () -> hold(change.getDeclarationsList()));
        }
    }

    private CompletableFuture<Reply> admit(int bytes, Supplier<CompletableFuture<Reply>> taking) {
        int charge = Math.max(CHARGE_MIN_BYTES, bytes);
        if (!allowance.tryAcquire(charge)) {
            // OpenLineage's Python client tries again after a 503, and not after a 429.
            return CompletableFuture.completedFuture(TOO_MANY);
        }
        return CompletableFuture.supplyAsync(taking, thread)
                .thenCompose(reply -> reply)
                .whenComplete(
                        (reply, failure) -> thread.schedule(() -> allowance.release(charge), 1, TimeUnit.SECONDS));
    }

    private CompletableFuture<Reply> take(Upload event) {
        if (!List.of("", "identity", "gzip").contains(event.encoding())) {
            return refuse(415, "an event must be plain or packed with gzip");
        }
        InputStream sent = new ByteArrayInputStream(event.body());
        try (InputStream in = event.encoding().equals("gzip") ? new GZIPInputStream(sent) : sent) {
            byte[] json = in.readNBytes(EVENT_MAX_BYTES + 1);
            if (json.length > LARGE_EVENT_BYTES) {
                HeapRoom.await();
            }
            return json.length > EVENT_MAX_BYTES
                    ? refuse(413, "an event may have 8 MB once it is unpacked")
                    : hold(LineageEvent.read(json, System.currentTimeMillis()));
        } catch (IOException e) {
            return refuse(400, "the event cannot be read: " + e.getMessage());
        } catch (BadInputException refusal) {
            return refuse(400, String.valueOf(refusal.getMessage()));
        }
    }

    private CompletableFuture<Reply> hold(List<Declaration> declared) {
        if (!declared.isEmpty() && declared.get(0).getAtMillis() < ages.takeFromMillis()) {
            return refuse(400, "eventTime is over " + Declarations.KEPT.toDays() + " days ago");
        }
        CompletableFuture<Reply> reply = unstored.add(declared);
        advanceAfter(0);
        return reply;
    }

    /** It is a turn of its own, so that all the events that have come meanwhile share one entry of the log. */
    private void advanceAfter(long millis) {
        if (!isAdvanceDue) {
            isAdvanceDue = true;
            thread.schedule(Chores.guarded("Storing lineage events", this::advance), millis, TimeUnit.MILLISECONDS);
        }
    }

    private void advance() {
        isAdvanceDue = false;
        unstored.advance();
        if (unstored.owesAnswers()) {
            advanceAfter(LOOK_MILLIS);
        }
    }

    private void keepUp() {
        advanceAfter(0);
        long keepFromMillis = ages.keepFromMillis();
        if (leader.followsAnother()) {
            droppingBefore(keepFromMillis).ifPresent(leader::offer);
            return;
        }
        try {
            droppingBefore(leader.isAlone() ? keepFromMillis : Math.min(keepFromMillis, secondedKeepFromMillis))
                    .filter(unused -> leader.leads())
                    .ifPresent(leader::commit);
        } catch (CompletionException deposed) {
            LOG.debug("The next leader will drop the old events", deposed);
        }
    }

    private Optional<DeclarationsChange> droppingBefore(long millis) {
        return stored.hasEventsBefore(millis - EXPIRY_SLACK.toMillis())
                ? Optional.of(DeclarationsChange.newBuilder()
                        .setKeepFromMillis(millis)
                        .build())
                : Optional.empty();
    }

    private static CompletableFuture<Reply> refuse(int code, String cause) {
        return CompletableFuture.completedFuture(Reply.text(code, cause));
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
