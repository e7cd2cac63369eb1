package io.foreflow.hook;

import io.foreflow.hook.rig.Footprint;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Shuffle;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.spark.network.shuffle.protocol.FetchShuffleBlocks;
import org.junit.jupiter.api.Test;

/** A NodeManager runs for months. */
class LeaksIT extends OnHost {
    private static final int MAPS = 100;
    private static final int CONNECTIONS_PER_AGENT = 100;
    private static final byte CHUNK_FETCH_REQUEST = 0;
    private static final byte RPC_REQUEST = 3;

    @Test
    void heapThreadsAndDescriptorsStayLevel() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_3).shuffle(0, MAPS, 1, 100);
        shuffle.fetch(host.reducer(), 0).awaitEveryByte();
        abandonHeldFetches(5);
        Footprint before = Footprint.of(host.server());

        abandonHeldFetches(30);

        // The 3,000 connections held 48 MB of requests in all. The book may keep 2 MB of their calls.
        before.awaitAgain(host.server(), 3 << 20);
    }

    /** Spark's own client would take threads and a second to close, so these speak its protocol by hand. */
    private void abandonHeldFetches(int agents) throws Exception {
        long[] maps = new long[MAPS];
        Arrays.setAll(maps, map -> map);
        ByteBuffer call = new FetchShuffleBlocks("app", "1", 0, maps, new int[MAPS][1], false).toByteBuffer();
        for (int round = 0; round < agents; round++) {
            try (MockAgent agent = host.agent()) {
                for (int connection = 0; connection < CONNECTIONS_PER_AGENT; connection++) {
                    askAndLeave(call.duplicate());
                }
                agent.awaitHeard("disconnected", CONNECTIONS_PER_AGENT);
            }
        }
    }

    private void askAndLeave(ByteBuffer call) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), host.port())) {
            ByteBuffer open = ByteBuffer.allocate(21 + call.remaining());
            open.putLong(open.capacity())
                    .put(RPC_REQUEST)
                    .putLong(1)
                    .putInt(call.remaining())
                    .put(call);
            socket.getOutputStream().write(open.array());
            long stream =
                    ByteBuffer.wrap(socket.getInputStream().readNBytes(34)).getLong(22);
            ByteBuffer requests = ByteBuffer.allocate(21 * MAPS);
            for (int chunk = 0; chunk < MAPS; chunk++) {
                requests.putLong(21).put(CHUNK_FETCH_REQUEST).putLong(stream).putInt(chunk);
            }
            socket.getOutputStream().write(requests.array());
        }
    }
}
