package io.foreflow.controller;

import io.foreflow.wire.Close;
import io.foreflow.wire.FromController;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One thread's messages to receivers, handed to each lane in one piece, because waking a thread is dear. */
final class Outbox {
    private final Map<Lane, List<Lane.Outgoing>> byLane = new LinkedHashMap<>();

    void send(Session session, FromController.Builder message) {
        byLane.computeIfAbsent(session.peer.lane, lane -> new ArrayList<>()).add(new Lane.Outgoing(session, message));
    }

    void close(Session session) {
        send(session, FromController.newBuilder().setClose(Close.getDefaultInstance()));
    }

    void flush() {
        byLane.forEach(Lane::deliver);
        byLane.clear();
    }
}
