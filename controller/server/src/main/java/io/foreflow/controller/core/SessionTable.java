package io.foreflow.controller.core;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.Join;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Which session speaks for each receiver in this term. The leader loop owns it. */
final class SessionTable {
    /** @param sequence of the epoch that its join echoed */
    private record Latest(Session session, long sequence) {}

    private final Map<NodeId, Latest> byNode = new HashMap<>();

    /** A join that was overtaken, by one from the same node's later session or incarnation, must not displace it. */
    boolean isLatest(Session session, Join join) {
        Latest latest = byNode.get(session.node);
        return join.getTerm() == session.term.number && (latest == null || join.getSequence() > latest.sequence());
    }

    void enter(Session session, Join join) {
        session.join = join;
        byNode.put(session.node, new Latest(session, join.getSequence()));
    }

    Optional<Session> currentOf(NodeId node) {
        return Optional.ofNullable(byNode.get(node)).map(Latest::session).filter(this::isCurrent);
    }

    boolean isCurrent(Session session) {
        return session.join != null;
    }

    void end(Session session) {
        session.join = null;
    }

    long incarnationOf(Session session) {
        return Objects.requireNonNull(session.join).getIncarnation();
    }

    /** How many receivers have accepted an epoch of this term, and so will take nothing from an older leader. */
    int countFenced() {
        return byNode.size();
    }
}
