package io.foreflow.controller.core;

import io.foreflow.wire.Close;
import io.foreflow.wire.FromController;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One thread's messages to receivers, handed to each shard in one piece, because waking a thread is dear. */
final class ShardOutbox {
    private final Map<IoShard, List<IoShard.Outgoing>> byShard = new LinkedHashMap<>();

    void send(Session session, FromController.Builder message) {
        byShard.computeIfAbsent(session.peer.shard, shard -> new ArrayList<>())
                .add(new IoShard.Outgoing(session, message));
    }

    void close(Session session) {
        send(session, FromController.newBuilder().setClose(Close.getDefaultInstance()));
    }

    void refuse(Session session, String objection) {
        send(session, FromController.newBuilder().setClose(Close.newBuilder().setObjection(objection)));
    }

    void flush() {
        byShard.forEach(IoShard::deliver);
        byShard.clear();
    }
}
