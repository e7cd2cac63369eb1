package io.foreflow.controller;

import com.google.protobuf.CodedOutputStream;
import io.foreflow.wire.Advice;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Spreads advice out in time. One round of planning can mean hundreds of megabytes, which would hold up every renewal and
 * placement behind it. News of reducers goes before plans, and a plan that is still waiting gives way to a newer one.
 */
final class AdvicePacer {
    private static final double BYTES_PER_NANO = 64e6 / 1e9;

    /** One reducer's news to every host of a large cluster leaves at once. */
    private static final double BURST_BYTES = 1e6;

    /** What a message costs apart from its bytes. */
    private static final int OVERHEAD_BYTES = 400;

    private record Notice(Session session, Advice advice) {}

    private final Queue<Notice> notices = new ArrayDeque<>();
    private final Map<Session, Advice> plans = new LinkedHashMap<>();
    private double creditBytes = BURST_BYTES;
    private long creditedNanos;

    AdvicePacer(long nowNanos) {
        creditedNanos = nowNanos;
    }

    void add(Session session, Advice advice) {
        int planBytes = CodedOutputStream.computeMessageSize(Advice.PLAN_FIELD_NUMBER, advice.getPlan());
        if (advice.hasPlan() && advice.getSerializedSize() == planBytes) {
            plans.put(session, advice);
        } else {
            notices.add(new Notice(session, advice));
        }
    }

    void forget(Session session) {
        plans.remove(session);
    }

    /** How many messages wait that nothing can replace. The caller stops asking for more when they are many. */
    int backlog() {
        return notices.size();
    }

    void release(long nowNanos, BiConsumer<Session, Advice> send) {
        creditBytes = Math.min(BURST_BYTES, creditBytes + (double) (nowNanos - creditedNanos) * BYTES_PER_NANO);
        creditedNanos = nowNanos;
        // Plans keep a quarter, so that steady news cannot starve them.
        double reservedBytes = plans.isEmpty() ? 0 : Math.max(0, creditBytes / 4);
        while (creditBytes > reservedBytes && !notices.isEmpty()) {
            Notice notice = notices.remove();
            pay(notice.advice());
            send.accept(notice.session(), notice.advice());
        }
        for (Iterator<Map.Entry<Session, Advice>> waiting = plans.entrySet().iterator();
                creditBytes > 0 && waiting.hasNext(); ) {
            Map.Entry<Session, Advice> plan = waiting.next();
            pay(plan.getValue());
            send.accept(plan.getKey(), plan.getValue());
            waiting.remove();
        }
    }

    private void pay(Advice advice) {
        creditBytes -= advice.getSerializedSize() + OVERHEAD_BYTES;
    }
}
