package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.session.Timers;
import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds how long requests are held while the agent looks for their files, whatever makes that slow. A request that has just
 * overtaken the watcher is worth a short wait. Once that has been in vain, none waits for that writer's files until some are found.
 */
final class FileWaits {
    private static final long WAIT_MAX_NANOS = 200_000_000;
    private static final int MISSING_MAX = 256;

    private final Timers timers;
    private final Set<WritersFiles> missing = Collections.newSetFromMap(new Recent<>(MISSING_MAX));

    FileWaits(Timers timers) {
        this.timers = timers;
    }

    /** Runs {@code free}, now or later, unless the look is over by then. */
    void bound(Calls.Opening opening, BooleanSupplier isOver, Runnable free) {
        if (missing.contains(WritersFiles.of(opening))) {
            free.run();
            return;
        }
        timers.after(WAIT_MAX_NANOS, () -> {
            if (!isOver.getAsBoolean()) {
                looked(opening, false);
                free.run();
            }
        });
    }

    void looked(Calls.Opening opening, boolean found) {
        if (!found) {
            missing.add(WritersFiles.of(opening));
        } else if (!missing.isEmpty()) {
            missing.remove(WritersFiles.of(opening));
        }
    }
}
