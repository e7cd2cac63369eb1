package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Request;
import io.foreflow.agent.measure.ConnectionMeter;
import io.foreflow.agent.measure.Wait;
import io.foreflow.agent.proxy.Duplex;
import io.foreflow.agent.proxy.Relay;
import io.foreflow.agent.scheduler.Connection;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.server.ServedFetch.Stage;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the shuffle server, which an executor's tasks may share. It tells the scheduler of each request as
 * it arrives, holds it until it is released or its last-resort deadline passes, and never holds anything else.
 */
final class ServedConnection extends Relay implements Conversation.Listener {
    /** Beyond this, the client is not read. */
    static final int REQUESTS_MAX = 20_000;

    /**
     * The scheduler has shorter deadlines, so these matter only if it errs or is swamped. Spark gives up on a connection
     * after 120 s without a whole block, and Hadoop after 180 s without a byte.
     */
    static final long LAST_RESORT_NANOS = 100_000_000_000L;

    static final long LAST_RESORT_IF_ANY_BYTE_COUNTS_NANOS = 170_000_000_000L;

    private final Dispatcher dispatcher;
    /** What the scheduler keeps of it. */
    final Connection scheduled = new Connection();

    private final HostScheduler scheduler;
    private final int clientHost;
    private final Conversation conversation;
    private final ConnectionMeter meter;
    private final ServerOutbox outbox;
    private final OpenRequests requests = new OpenRequests();
    private final DoomedRequests doomed = new DoomedRequests();
    private final ReadPacer pacer = new ReadPacer();
    private final BackPressure backPressure;

    private @Nullable ServedFetch streaming;
    private String application = "";
    private long heardNanos;
    private boolean opaque;
    /** Held until the server has judged another request for their shuffle. */
    private final List<OpenRequest> unproven = new ArrayList<>(0);

    private boolean paused;
    private boolean wasHeldBack;

    ServedConnection(Duplex client, int clientHost, Duplex server, Dispatcher dispatcher) {
        super(client, server);
        this.dispatcher = dispatcher;
        this.scheduler = dispatcher.scheduler();
        this.clientHost = clientHost;
        this.outbox = new ServerOutbox(server);
        this.backPressure = new BackPressure(dispatcher.nowNanos());
        this.meter = dispatcher.meter().connected();
        this.conversation = dispatcher.converse(this);
    }

    @Override
    public void toServer(ByteBuf bytes) {
        meter.asked(dispatcher.nowNanos());
        OpenRequest ahead = requests.lastSent();
        if (ahead != null) {
            ahead.delaysReply = true;
            applyCap();
        }
        outbox.write(bytes);
    }

    @Override
    public void partToServer(ByteBuf bytes, boolean last) {
        outbox.writePart(bytes, last);
    }

    @Override
    public void introduced(String name) {
        application = name;
    }

    @Override
    public void requested(Request request) {
        long nowNanos = dispatcher.nowNanos();
        OpenRequest open =
                new OpenRequest(request, new ArrayList<>(request.blocks().size()), nowNanos);
        for (Block block : request.blocks()) {
            open.fetches.add(new ServedFetch(
                    block, clientHost, this, open, meter.arrived(block, dispatcher.isActive(), nowNanos)));
        }
        requests.hold(open);
        if (!admit(open, nowNanos)) {
            unproven.add(open);
        }
        applyCap();
        dispatcher.wantsTurn(this);
    }

    @Override
    public void releaseHeld() {
        requests.releaseAll();
        sendDue();
    }

    @Override
    public void toClient(ByteBuf bytes) {
        meter.answered(bytes.readableBytes(), dispatcher.nowNanos());
        client.write(bytes);
    }

    @Override
    public void blockStarted(Request request, int block) {
        if (streaming != null) {
            end(streaming, true);
        }
        OpenRequest open = requests.findSent(request);
        if (open == null) {
            return;
        }
        if (!open.accepted && !request.isAuthorized()) {
            dispatcher.provenReaders().accepted(clientHost, shuffleOf(open), open);
            report(open);
        }
        open.accepted = true;
        ServedFetch fetch = open.fetches.get(block);
        streaming = fetch;
        runUnreleased(fetch);
        client.rehash();
        applySteering();
    }

    @Override
    public void payload(ByteBuf bytes) {
        int size = bytes.readableBytes();
        client.writePayload(bytes);
        progressed(size);
    }

    @Override
    protected long mayPassUnseen() {
        return pacer.isCapped() ? 0 : opaque ? Long.MAX_VALUE : conversation.skippableBytes();
    }

    @Override
    protected void passedUnseen(int bytes) {
        if (!opaque) {
            conversation.skipped(bytes);
        }
        if (streaming == null) {
            meter.answered(bytes, dispatcher.nowNanos());
        } else {
            progressed(bytes);
        }
    }

    private void progressed(int size) {
        pacer.read(size, dispatcher.nowNanos());
        dispatcher.counts().servedBytes += size;
        ServedFetch fetch = streaming;
        if (fetch != null) {
            // A job may have rewritten its index, so the server can send more than was expected.
            long expectedBytes = Math.max(0, Math.min(size, fetch.sizeBytes - fetch.receivedBytes));
            fetch.receivedBytes += size;
            scheduler.progressed(fetch, expectedBytes, dispatcher.nowNanos());
            dispatcher.wantsTurn(this);
        }
    }

    @Override
    public void answered(Request request, boolean complete) {
        OpenRequest open = requests.findSent(request);
        if (open != null) {
            requests.answered(open);
            end(open, complete);
        }
    }

    @Override
    public void becameOpaque() {
        opaque = true;
        meter.becameOpaque(application, dispatcher.nowNanos());
        passOnAndForget();
    }

    /** Sends what has been released. Unlike the scheduler's actions, it may call the scheduler. */
    void takeTurn() {
        if (!dispatcher.isActive()) {
            sendDoomed();
            requests.releaseAll();
        }
        sendDue();
        regulate();
    }

    void release(ServedFetch fetch) {
        if (fetch.stage == Stage.REQUESTED && fetch == fetch.open.first()) {
            fetch.stage = Stage.RUNNING;
            requests.release(fetch.open);
            dispatcher.wantsTurn(this);
        }
    }

    void steer(ServedFetch fetch, Steering steering) {
        fetch.steering = steering;
        if (fetch == streaming) {
            applySteering();
        }
    }

    /** Puts into effect what the scheduler last said of the running fetch, if the mode allows. */
    void applySteering() {
        if (streaming != null) {
            client.steer(dispatcher.isActive() ? streaming.steering : Steering.DEFAULT, dispatcher.isLarge(streaming));
            applyCap();
        }
    }

    void rehash(ServedFetch fetch) {
        if (fetch == streaming && dispatcher.isActive()) {
            client.rehash();
        }
    }

    /** Voids the steering of running and waiting fetches alike. */
    void unsteer() {
        requests.fetches().forEach(fetch -> steer(fetch, Steering.DEFAULT));
    }

    /** Call it every few tens of milliseconds. */
    void tick() {
        long nowNanos = dispatcher.nowNanos();
        boolean heldBack = backPressure.sample(nowNanos) || outbox.isBlocked();
        if (heldBack || wasHeldBack) {
            // Answers come in order, so a client with no room holds back every fetch that the server has.
            requests.sentFetches()
                    .filter(fetch -> fetch.stage == Stage.RUNNING && fetch.heldBack != heldBack)
                    .forEach(fetch -> {
                        fetch.heldBack = heldBack;
                        scheduler.heldBack(fetch, heldBack, nowNanos);
                    });
        }
        wasHeldBack = heldBack;
        if (unproven.removeIf(open -> open.released || admit(open, nowNanos))) {
            dispatcher.wantsTurn(this);
        }
        for (OpenRequest open = requests.oldestHeld();
                open != null && nowNanos - deadlineOf(open) >= 0;
                open = requests.oldestHeld()) {
            dispatcher.heldTooLong(open);
            requests.release(open);
            open.fetches.stream().limit(1).forEach(this::runUnreleased);
            dispatcher.wantsTurn(this);
        }
        if (doomed.areDue(requests.count() == 0 ? nowNanos - heardNanos : 0, nowNanos)) {
            sendDoomed();
        }
    }

    OpenRequests requests() {
        return requests;
    }

    boolean isCapped() {
        return pacer.isCapped();
    }

    /** Whether a request that was released now could be answered at once. */
    boolean isFree() {
        return requests.lastSent() == null && !outbox.isBlocked() && client.isWritable();
    }

    int heldRequests() {
        return requests.countHeld() + doomed.count();
    }

    @Override
    protected Owing owing() {
        if (heldRequests() + requests.count() > 0) {
            return Owing.SOMETHING;
        }
        return opaque ? Owing.UNKNOWN : conversation.awaitsReply() ? Owing.SOMETHING : Owing.NOTHING;
    }

    @Override
    protected void fromClient(ByteBuf bytes) {
        heardNanos = dispatcher.readClock();
        conversation.fromClient(bytes);
    }

    @Override
    protected void fromServer(ByteBuf bytes) {
        heardNanos = dispatcher.readClock();
        conversation.fromServer(bytes);
    }

    /** A reducer that closes has gone, so its slots are freed now. The server still gets every byte it sent. */
    @Override
    protected void clientEnding() {
        dispatcher.readClock();
        conversation.clientEnded();
        passOnAndForget();
    }

    @Override
    protected void serverEnding() {
        dispatcher.readClock();
        passOnAndForget();
    }

    @Override
    protected void closed() {
        dispatcher.readClock();
        conversation.close();
        passOnAndForget();
        meter.closed();
        dispatcher.closed(this);
    }

    @Override
    protected boolean wantsFromClient() {
        return super.wantsFromClient() && requests.count() + doomed.count() < REQUESTS_MAX;
    }

    @Override
    protected boolean wantsFromServer() {
        long nowNanos = dispatcher.readClock();
        boolean room = super.wantsFromServer();
        backPressure.set(!room, nowNanos);
        long waitNanos = pacer.waitNanos(nowNanos);
        if (waitNanos > 0 && !paused) {
            paused = true;
            dispatcher.after(waitNanos, this::resume);
        }
        meter.pacedBy(!room ? Wait.SENDING : waitNanos == 0 ? Wait.READING : Wait.HELD, nowNanos);
        return room && waitNanos == 0;
    }

    private void resume() {
        paused = false;
        regulate();
    }

    /** A cap slows the whole connection, so it holds only while nothing waits behind the capped fetch. */
    private void applyCap() {
        boolean alone = streaming != null && requests.count() == 1 && !streaming.open.delaysReply;
        long bytesPerSecond = alone && dispatcher.isActive()
                ? Objects.requireNonNull(streaming).steering.rateCapBytesPerSecond()
                : 0;
        if (pacer.setCap(bytesPerSecond, dispatcher.nowNanos()) && paused) {
            // The timer that is set was for the old cap, and may be too late.
            paused = false;
            dispatcher.wantsTurn(this);
        }
    }

    /** Gives a held request to the scheduler, or releases it unscheduled. Returns false if it must wait for a trial. */
    private boolean admit(OpenRequest open, long nowNanos) {
        ProvenReaders proven = dispatcher.provenReaders();
        if (open.fetches.isEmpty()) {
            requests.release(open);
        } else if (open.request.isAuthorized() || proven.believes(clientHost, shuffleOf(open))) {
            report(open);
        } else if (!dispatcher.isActive()
                || proven.startTrial(shuffleOf(open), open)
                || nowNanos - open.arrivalNanos >= ProvenReaders.TRIAL_NANOS) {
            requests.release(open);
        } else {
            return false;
        }
        return true;
    }

    private void report(OpenRequest open) {
        for (ServedFetch fetch : open.fetches) {
            if (fetch.stage == Stage.UNREPORTED) {
                fetch.stage = Stage.REQUESTED;
                scheduler.requested(fetch, dispatcher.nowNanos());
            }
        }
    }

    private void sendDue() {
        for (OpenRequest open = requests.takeDue(); open != null; open = requests.takeDue()) {
            if (doomed.claims(open.request) && (dispatcher.isActive() || doomed.count() > 0)) {
                doomed.add(open.request, deadlineOf(open));
                end(open, false);
            } else {
                if (!open.fetches.isEmpty()) {
                    requests.sent(open);
                }
                for (ServedFetch fetch : open.fetches) {
                    fetch.timing.sent(dispatcher.nowNanos());
                }
                outbox.write(open.request.bytes());
            }
        }
    }

    private void sendDoomed() {
        doomed.takeAll().forEach(request -> outbox.write(request.bytes()));
    }

    /** Accounts for a fetch that the scheduler has not released, such as a request's later blocks. */
    private void runUnreleased(ServedFetch fetch) {
        if (fetch.stage == Stage.REQUESTED) {
            fetch.stage = Stage.RUNNING;
            scheduler.started(fetch, dispatcher.nowNanos());
        }
    }

    private void end(OpenRequest open, boolean complete) {
        if (!open.accepted && !open.request.isAuthorized() && !open.fetches.isEmpty()) {
            dispatcher.provenReaders().notAccepted(clientHost, shuffleOf(open), open);
        }
        for (ServedFetch fetch : open.fetches) {
            end(fetch, complete);
        }
    }

    private void end(ServedFetch fetch, boolean complete) {
        Stage stage = fetch.stage;
        if (stage == Stage.ENDED) {
            return;
        }
        fetch.stage = Stage.ENDED;
        fetch.timing.ended(fetch.receivedBytes, fetch.wasReadAhead(), dispatcher.nowNanos());
        if (fetch == streaming) {
            streaming = null;
            applyCap();
        }
        dispatcher.counts().ended(complete);
        if (stage != Stage.UNREPORTED) {
            scheduler.ended(fetch, complete, dispatcher.nowNanos());
        }
        dispatcher.wantsTurn(this);
    }

    private void passOnAndForget() {
        releaseHeld();
        sendDoomed();
        requests.giveUpSent().forEach(open -> end(open, false));
    }

    private static long deadlineOf(OpenRequest open) {
        boolean anyByteCounts =
                !open.fetches.isEmpty() && open.first().block().output().isKeptAliveByTrickle();
        return open.arrivalNanos + (anyByteCounts ? LAST_RESORT_IF_ANY_BYTE_COUNTS_NANOS : LAST_RESORT_NANOS);
    }

    private static Shuffle shuffleOf(OpenRequest open) {
        return open.first().block().output().shuffle();
    }
}
