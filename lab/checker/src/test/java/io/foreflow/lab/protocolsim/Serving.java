package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.lab.emulator.tunnel.Duplex;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The shuffle server's end of one connection. It reads a block's number, and sends the block once released. */
final class Serving implements Duplex.Listener {
    private static final class ServedFetch extends Fetch {
        final Serving serving;

        ServedFetch(Block block, int destination, Serving serving) {
            super(block, destination);
            this.serving = serving;
        }
    }

    final Duplex client;

    private final AgentMachine agent;
    private final Timeline time;
    private final int clientHost;
    private byte[] content;
    private Fetch fetch;
    private int sentBytes;

    Serving(AgentMachine agent, Duplex client, int clientHost) {
        this.agent = agent;
        this.time = agent.time;
        this.client = client;
        this.clientHost = clientHost;
    }

    static Serving of(Fetch fetch) {
        return ((ServedFetch) fetch).serving;
    }

    void release() {
        agent.loop.schedule(this::readDisk, time.random.nextLong(20 * MS));
    }

    @Override
    public void received(ByteBuf bytes) {
        Block block = agent.world.jobs.block(bytes.readInt());
        bytes.release();
        content = Jobs.contentOf(block);
        fetch = new ServedFetch(block, clientHost, this);
        agent.tell(scheduler -> {
            scheduler.requested(fetch, time.now());
        });
    }

    @Override
    public void inputEnded() {}

    @Override
    public void drained() {}

    @Override
    public void closed() {
        end(false);
    }

    private void readDisk() {
        if (fetch == null) {
            return;
        }
        boolean held = !client.isWritable();
        agent.tell(scheduler -> scheduler.heldBack(fetch, held, time.now()));
        if (!held) {
            sendSome();
        }
        if (sentBytes == content.length) {
            client.endOutput();
            end(true);
        } else {
            release();
        }
    }

    private void sendSome() {
        int length = Math.min(content.length - sentBytes, 1 + time.random.nextInt(3 * AgentMachine.CHUNK_BYTES));
        client.writePayload(Unpooled.wrappedBuffer(content, sentBytes, length));
        sentBytes += length;
        // Paths change far more often than any planner would change them.
        if (time.chance(0.3)) {
            client.rehash();
        }
        agent.tell(scheduler -> scheduler.progressed(fetch, length, time.now()));
    }

    private void end(boolean complete) {
        Fetch ended = fetch;
        fetch = null;
        if (ended != null) {
            agent.tell(scheduler -> scheduler.ended(ended, complete, time.now()));
        }
    }
}
