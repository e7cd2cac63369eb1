package io.foreflow.agent.frameworks.files;

import io.foreflow.common.Chores;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Makes the periodic looks at all disks one after another, on one thread, since a waking costs more than a look. A look may hang.
 * Those that it has kept waiting get a thread each in the next round, and it is not repeated until it returns.
 */
public final class DiskRounds {
    static final Duration PERIOD = Duration.ofMillis(250);
    public static final DiskRounds OF_THIS_PROCESS = started();

    private static final class Look {
        final Runnable task;

        final long rounds;

        volatile boolean isUnderWay;

        Look(Runnable task, long rounds) {
            this.task = Chores.guarded("Looking at a disk", task::run);
            this.rounds = rounds;
        }
    }

    private final Executor threads;
    private final Set<Look> looks = ConcurrentHashMap.newKeySet();
    private final Queue<Look> single = new ConcurrentLinkedQueue<>();
    private final Queue<Look> due = new ConcurrentLinkedQueue<>();
    private long round;

    DiskRounds(Executor threads) {
        this.threads = threads;
    }

    /** The period is rounded down to whole rounds. Any thread may call this, and what it returns, which ends the looks. */
    Runnable every(Duration period, Runnable task) {
        Look look = new Look(task, Math.max(1, period.dividedBy(PERIOD)));
        looks.add(look);
        return () -> looks.remove(look);
    }

    /** In the next round. Any thread may call this. */
    public void once(Runnable task) {
        single.add(new Look(task, 1));
    }

    void beginRound() {
        int leftOver = due.size();
        round++;
        for (Look look; (look = single.poll()) != null; ) {
            due.add(look);
        }
        for (Look look : looks) {
            if (round % look.rounds == 0 && !look.isUnderWay) {
                look.isUnderWay = true;
                due.add(look);
            }
        }
        for (int needed = leftOver > 0 ? due.size() : Math.min(1, due.size()); needed > 0; needed--) {
            threads.execute(this::lookAtAllThatAreDue);
        }
    }

    private void lookAtAllThatAreDue() {
        for (Look look; (look = due.poll()) != null; ) {
            look.task.run();
            look.isUnderWay = false;
        }
    }

    private static DiskRounds started() {
        DiskRounds rounds = new DiskRounds(DiskThreads.poolOf("disk-looks"));
        Chores.repeat(Chores.thread("disk-rounds"), 0, PERIOD.toMillis(), "Looking at the disks", rounds::beginRound);
        return rounds;
    }
}
