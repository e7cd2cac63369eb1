package io.foreflow.controller.planner;

import com.google.protobuf.CodedOutputStream;
import io.foreflow.wire.Advice;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Spreads advice out in time. One round of planning can mean hundreds of megabytes, which would hold up every renewal and
 * placement behind it. News of reducers goes before plans, and a plan that is still waiting gives way to a newer one.
 */
public final class AdvicePacer {
    private static final double BYTES_PER_NANO = 64e6 / 1e9;
    /** One reducer's news to every host of a large cluster leaves at once. */
    private static final double BURST_BYTES = 1e6;
    /** What a message costs apart from its bytes. */
    private static final int OVERHEAD_BYTES = 400;

    /** Where advice goes when its time has come. */
    public interface Sink {
        void send(int host, Advice advice);
    }

    private record Notice(int host, Advice advice) {}

    private final Queue<Notice> notices = new ArrayDeque<>();
    private final Int2ObjectLinkedOpenHashMap<Advice> plans = new Int2ObjectLinkedOpenHashMap<>();
    private double creditBytes = BURST_BYTES;
    private long creditedNanos;

    public AdvicePacer(long nowNanos) {
        creditedNanos = nowNanos;
    }

    public void add(int host, Advice advice) {
        if (advice.hasPlan()
                && advice.getSerializedSize()
                        == CodedOutputStream.computeMessageSize(Advice.PLAN_FIELD_NUMBER, advice.getPlan())) {
            plans.put(host, advice);
        } else {
            notices.add(new Notice(host, advice));
        }
    }

    /** How many messages wait that nothing can replace. The caller stops asking for more when they are many. */
    public int backlog() {
        return notices.size();
    }

    /** Call it every 10 ms or so, or some of the rate goes unused. */
    public void release(long nowNanos, Sink sink) {
        release(nowNanos, true, sink);
    }

    /** Without {@code withPlans}, only news leaves, and plans go on waiting. */
    public void release(long nowNanos, boolean withPlans, Sink sink) {
        creditBytes = Math.min(BURST_BYTES, creditBytes + (double) (nowNanos - creditedNanos) * BYTES_PER_NANO);
        creditedNanos = nowNanos;
        // Plans keep a quarter, so that steady news cannot starve them.
        double reservedBytes = plans.isEmpty() || !withPlans ? 0 : Math.max(0, creditBytes / 4);
        while (creditBytes > reservedBytes && !notices.isEmpty()) {
            Notice notice = notices.remove();
            send(notice.host(), notice.advice(), sink);
        }
        while (withPlans && creditBytes > 0 && !plans.isEmpty()) {
            send(plans.firstIntKey(), plans.removeFirst(), sink);
        }
    }

    private void send(int host, Advice advice, Sink sink) {
        creditBytes -= advice.getSerializedSize() + OVERHEAD_BYTES;
        sink.send(host, advice);
    }
}
