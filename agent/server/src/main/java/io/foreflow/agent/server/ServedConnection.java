package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Request;
import io.foreflow.agent.measure.ConnectionMeter;
import io.foreflow.agent.measure.Wait;
import io.foreflow.agent.proxy.Duplex;
import io.foreflow.agent.proxy.Relay;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.server.ServedFetch.Stage;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the shuffle server. It holds requests, in each stream's order, until the scheduler releases them,
 * and never holds anything else.
 *
 * <p>The server answers one request at a time, so a request is offered to the scheduler only once those before it have
 * less than a chunk left to send. Large fetches therefore take one disk slot between them, and small ones pipeline.
 */
final class ServedConnection extends Relay implements Conversation.Listener {
    /** Beyond this, the client is not read. */
    static final int REQUESTS_MAX = 20_000;

    private final Dispatcher dispatcher;
    private final HostScheduler scheduler;
    private final int clientHost;
    private final Conversation conversation;
    private final OpenRequests tickets = new OpenRequests();
    private final ReadPacer pacer = new ReadPacer();
    private final BackPressure backPressure;
    private final ConnectionMeter meter;

    private @Nullable ServedFetch streaming;
    private OpaqueTurns.@Nullable Pass opaque;
    private boolean paused;

    ServedConnection(Duplex client, int clientHost, Duplex server, Dispatcher dispatcher) {
        super(client, server);
        this.dispatcher = dispatcher;
        this.scheduler = dispatcher.scheduler();
        this.clientHost = clientHost;
        this.backPressure = new BackPressure(dispatcher.nowNanos());
        this.meter = dispatcher.meter().connected();
        this.conversation = dispatcher.converse(this);
    }

    @Override
    public void toServer(ByteBuf bytes) {
        meter.asked(dispatcher.nowNanos());
        server.write(bytes);
    }

    @Override
    public void requested(Request request) {
        List<ServedFetch> fetches = new ArrayList<>(request.blocks().size());
        for (Block block : request.blocks()) {
            fetches.add(new ServedFetch(
                    block, clientHost, this, meter.arrived(block, dispatcher.isActive(), dispatcher.nowNanos())));
        }
        fetches.get(0).followers = fetches.subList(1, fetches.size());
        tickets.hold(new OpenRequest(request, fetches));
        if (streaming != null && streaming.steering.rateCapBytesPerSecond() > 0) {
            setCap(0);
        }
        dispatcher.counts().requested += fetches.size();
        for (ServedFetch fetch : fetches) {
            scheduler.requested(fetch, dispatcher.nowNanos());
        }
        dispatcher.wantsTurn(this);
    }

    @Override
    public void releaseHeld() {
        while (tickets.next() != null) {
            send();
        }
    }

    @Override
    public void toClient(ByteBuf bytes) {
        if (opaque != null && dispatcher.isActive()) {
            opaque.read(bytes.readableBytes(), dispatcher.nowNanos());
        }
        meter.answered(bytes.readableBytes(), dispatcher.nowNanos());
        client.write(bytes);
    }

    @Override
    public void blockStarted(Request request, int block) {
        endStreaming(true);
        OpenRequest ticket = tickets.findSent(request);
        if (ticket == null) {
            return;
        }
        ServedFetch fetch = ticket.fetches().get(block);
        streaming = fetch;
        run(fetch);
        client.rehash();
        applySteering();
    }

    @Override
    public void payload(ByteBuf bytes) {
        int size = bytes.readableBytes();
        client.writePayload(bytes);
        pacer.read(size, dispatcher.nowNanos());
        dispatcher.counts().servedBytes += size;
        if (streaming != null) {
            streaming.receivedBytes += size;
            tickets.settle(size);
            scheduler.progressed(streaming, size, dispatcher.nowNanos());
            dispatcher.wantsTurn(this);
        }
    }

    @Override
    public void answered(Request request, boolean complete) {
        OpenRequest ticket = tickets.findSent(request);
        if (ticket != null) {
            tickets.answered(ticket);
            ticket.fetches().forEach(fetch -> end(fetch, complete));
        }
    }

    @Override
    public void becameOpaque() {
        meter.becameOpaque("", dispatcher.nowNanos());
        opaque = dispatcher.opaqueTurns().join(() -> dispatcher.wantsTurn(this));
        passOnAndForget();
    }

    /** Offers the scheduler whatever the server could start on next. */
    void takeTurn() {
        ServedFetch next = tickets.next();
        if (next != null
                && dispatcher.isActive()
                && dispatcher.isLarge(next)
                && tickets.owedBytes() <= dispatcher.pipelineBytes()) {
            tickets.bringMostUrgentForward(scheduler);
        }
        for (next = tickets.next(); next != null; next = tickets.next()) {
            if (!dispatcher.isActive()) {
                send();
            } else if (next.stage == Stage.QUEUED && hasRoomForNext()) {
                next.stage = Stage.READY;
                scheduler.ready(next, dispatcher.nowNanos());
            } else {
                break;
            }
        }
        regulate();
    }

    void release(ServedFetch fetch) {
        if (fetch.stage == Stage.READY) {
            fetch.stage = Stage.RUNNING;
            if (tickets.next() == fetch) {
                send();
            }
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
            Steering steering = dispatcher.isActive() ? streaming.steering : Steering.DEFAULT;
            client.steer(steering, dispatcher.isLarge(streaming));
            // A cap would also slow whatever waits behind it on this connection, which may be more urgent.
            setCap(tickets.count() == 1 ? steering.rateCapBytesPerSecond() : 0);
        }
    }

    void rehash(ServedFetch fetch) {
        if (fetch == streaming && dispatcher.isActive()) {
            client.rehash();
        }
    }

    /** Voids the steering of running and waiting fetches alike. */
    void unsteer() {
        tickets.fetches().forEach(fetch -> steer(fetch, Steering.DEFAULT));
    }

    void sampleBackPressure() {
        boolean heldBack = backPressure.sample(dispatcher.nowNanos());
        ServedFetch fetch = streaming;
        if (fetch != null && fetch.heldBack != heldBack) {
            fetch.heldBack = heldBack;
            scheduler.heldBack(fetch, heldBack, dispatcher.nowNanos());
        }
    }

    int heldRequests() {
        return tickets.countHeld();
    }

    @Override
    protected void fromClient(ByteBuf bytes) {
        dispatcher.readClock();
        conversation.fromClient(bytes);
    }

    @Override
    protected void fromServer(ByteBuf bytes) {
        dispatcher.readClock();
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
        if (opaque != null) {
            opaque.leave(dispatcher.nowNanos());
        }
        meter.closed();
        dispatcher.closed(this);
    }

    @Override
    protected boolean wantsFromClient() {
        return super.wantsFromClient() && tickets.count() < REQUESTS_MAX;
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
        boolean allowed = waitNanos == 0 && (opaque == null || opaque.mayRead());
        meter.pacedBy(!room ? Wait.SENDING : allowed ? Wait.READING : Wait.HELD, nowNanos);
        return (room || isFinishingPipelined()) && allowed;
    }

    private boolean hasRoomForNext() {
        return tickets.countSent() == 0 || (tickets.owedBytes() <= dispatcher.pipelineBytes() && client.isWritable());
    }

    /** These few bytes are read even if the client has stalled, which would otherwise keep a slot for each fetch. */
    private boolean isFinishingPipelined() {
        return tickets.countSent() > 1
                && tickets.owedBeforeLastBytes() <= dispatcher.pipelineBytes()
                && dispatcher.hasFreeMemory();
    }

    private void resume() {
        paused = false;
        regulate();
    }

    private void setCap(long bytesPerSecond) {
        pacer.setCap(bytesPerSecond, dispatcher.nowNanos());
        if (paused) {
            // The timer that is set was for the old cap, and may be too late.
            paused = false;
            dispatcher.wantsTurn(this);
        }
    }

    private void send() {
        OpenRequest ticket = tickets.sendNext();
        for (ServedFetch fetch : ticket.fetches()) {
            fetch.timing.sent(dispatcher.nowNanos());
        }
        server.write(ticket.request().bytes());
    }

    /** Accounts for a fetch that the server has begun unasked, as it does a request's later blocks. */
    private void run(ServedFetch fetch) {
        if (fetch.stage == Stage.QUEUED || fetch.stage == Stage.READY) {
            fetch.stage = Stage.RUNNING;
            scheduler.started(fetch, dispatcher.nowNanos());
        }
    }

    private void endStreaming(boolean complete) {
        if (streaming != null) {
            end(streaming, complete);
        }
    }

    private void end(ServedFetch fetch, boolean complete) {
        if (fetch.stage == Stage.ENDED) {
            return;
        }
        fetch.stage = Stage.ENDED;
        tickets.settle(fetch.sizeBytes - fetch.receivedBytes);
        if (fetch == streaming) {
            streaming = null;
            setCap(0);
        }
        dispatcher.counts().ended(complete);
        fetch.timing.ended(fetch.receivedBytes, false, dispatcher.nowNanos());
        scheduler.ended(fetch, complete, dispatcher.nowNanos());
        dispatcher.wantsTurn(this);
    }

    private void passOnAndForget() {
        releaseHeld();
        tickets.giveUpSent().forEach(ticket -> ticket.fetches().forEach(fetch -> end(fetch, false)));
    }
}
