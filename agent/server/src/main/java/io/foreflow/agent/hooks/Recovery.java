package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Timers;
import io.foreflow.common.model.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Tells the scheduler what one hook's servers had sent before this agent came, which it would otherwise read ahead and keep.
 * The newest calls go first, one at a time: the first few bring their files into the catalogue, and the rest cost no lookup.
 */
final class Recovery {
    /** The hook's open streams go unscheduled for no longer. */
    static final long WAIT_MAX_NANOS = 1_000_000_000;

    private static final int BLOCKS_PER_TURN = 5000;
    private static final int ENTRY_BYTES = 64;

    private record Sent(Calls calls, byte[] call, int chunks) {}

    private final Session session;
    private final Timers timers;
    private final Allowance memory;
    private final OptionalInt owner;
    private final Deque<Sent> untold = new ArrayDeque<>();
    /** Most old calls name shuffles that have been deleted, and each look for those visits every disk. */
    private final Set<WritersFiles> missing = new HashSet<>();

    private final Gaps gaps = new Gaps();
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean begun;
    private boolean awaited = true;

    Recovery(Session session, Timers timers, Allowance memory, OptionalInt owner) {
        this.session = session;
        this.timers = timers;
        this.memory = memory;
        this.owner = owner;
    }

    /** The oldest make room for the newest. */
    void add(Calls calls, byte[] call, int chunks) {
        while (!begun) {
            if (memory.take(call.length + ENTRY_BYTES)) {
                untold.addLast(new Sent(calls, call, chunks));
                return;
            } else if (untold.isEmpty()) {
                return;
            }
            memory.give(untold.removeFirst().call.length + ENTRY_BYTES);
        }
    }

    void begin() {
        if (!begun) {
            begun = true;
            timers.after(WAIT_MAX_NANOS, this::stopWaiting);
            goOn();
        }
    }

    /** Runs an open stream's task once the scheduler knows what was sent, since a first request starts it reading. */
    void afterwards(List<Block> open, Runnable task) {
        if (awaited) {
            gaps.asked(open, true);
            waiting.add(task);
        } else {
            task.run();
        }
    }

    void close() {
        untold.clear();
        stopWaiting();
    }

    private void goOn() {
        int turnBlocks = 0;
        for (Sent sent = untold.pollLast(); sent != null; sent = untold.pollLast()) {
            memory.give(sent.call.length + ENTRY_BYTES);
            int chunks = sent.chunks;
            Calls.Opening opening = sent.calls.opening(sent.call, owner).orElse(null);
            turnBlocks += opening == null ? 1 : opening.blocks();
            WritersFiles files = opening == null ? null : WritersFiles.of(opening);
            if (opening != null && chunks > 0 && chunks <= opening.blocks() && !missing.contains(files)) {
                opening.recall(blocks -> {
                    if (blocks.isEmpty()) {
                        missing.add(files);
                    } else {
                        gaps.asked(blocks, false);
                        session.sentEarlier(blocks.subList(0, chunks));
                    }
                    timers.execute(this::goOn);
                });
                return;
            } else if (turnBlocks >= BLOCKS_PER_TURN) {
                timers.execute(this::goOn);
                return;
            }
        }
        missing.clear();
        fill(gaps.take());
    }

    private void fill(Iterator<List<Block>> outputs) {
        for (int blocks = 0; outputs.hasNext() && blocks < BLOCKS_PER_TURN; blocks++) {
            List<Block> found = outputs.next();
            session.sentEarlier(found);
            blocks += found.size();
        }
        if (outputs.hasNext()) {
            timers.execute(() -> fill(outputs));
        } else {
            stopWaiting();
        }
    }

    private void stopWaiting() {
        awaited = false;
        waiting.forEach(Runnable::run);
        waiting.clear();
    }
}
