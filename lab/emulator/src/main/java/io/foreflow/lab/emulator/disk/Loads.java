package io.foreflow.lab.emulator.disk;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The reads into the cache that have yet to end. As under a kernel, each disk takes its own one at a time, in order of arrival. */
final class Loads {
    private final EmulatedCache cache;
    private final Map<Drive, ArrayDeque<Load>> queues = new HashMap<>();

    Loads(EmulatedCache cache) {
        this.cache = cache;
    }

    int countOn(Drive drive) {
        return queueOf(drive).size();
    }

    /** {@code whenEnded} hears how many of the bytes were not cached already. */
    void add(Extent extent, LongConsumer whenEnded) {
        Load load = new Load(extent, whenEnded);
        if (load.skipCached()) {
            load.end();
            return;
        }
        ArrayDeque<Load> queue = queueOf(extent.drive());
        queue.add(load);
        if (queue.size() == 1) {
            extent.drive().open(queue.element());
        }
    }

    /** If a load is to bring this byte, returns true and runs the task once that load has read more. */
    boolean await(Drive drive, Path file, long offset, Runnable task) {
        for (Load load : queueOf(drive)) {
            if (load.position <= offset
                    && offset < load.extent.end()
                    && load.extent.file().equals(file)) {
                load.waiting.add(task);
                return true;
            }
        }
        return false;
    }

    private ArrayDeque<Load> queueOf(Drive drive) {
        return queues.computeIfAbsent(drive, unknown -> new ArrayDeque<>());
    }

    private static void startNext(ArrayDeque<Load> queue) {
        Extent last = queue.element().extent;
        while (!queue.isEmpty() && queue.element().skipCached()) {
            queue.remove().end();
        }
        Load next = queue.peek();
        if (next != null) {
            next.continuesLast =
                    next.position == last.end() && next.extent.file().equals(last.file());
            next.extent.drive().open(next);
        }
    }

    private final class Load extends DiskArm.Stream {
        final Extent extent;
        final LongConsumer whenEnded;
        final List<Runnable> waiting = new ArrayList<>(0);
        long position;
        long readBytes;
        boolean continuesLast;

        Load(Extent extent, LongConsumer whenEnded) {
            this.extent = extent;
            this.whenEnded = whenEnded;
            position = extent.offset();
        }

        @Override
        boolean continuesLast() {
            return continuesLast;
        }

        @Override
        boolean isHeld() {
            return false;
        }

        @Override
        long availableBytes() {
            return extent.end() - position;
        }

        @Override
        void deliver(long bytes) {
            cache.add(extent.file(), position, bytes);
            position += bytes;
            readBytes += bytes;
            if (skipCached()) {
                extent.drive().close(this);
                startNext(queueOf(extent.drive()));
            } else {
                wakeReaders();
            }
        }

        /** Returns whether nothing is left. */
        boolean skipCached() {
            position += cache.runAt(extent.file(), position, availableBytes());
            return position == extent.end();
        }

        void end() {
            wakeReaders();
            whenEnded.accept(readBytes);
        }

        private void wakeReaders() {
            List<Runnable> woken = List.copyOf(waiting);
            waiting.clear();
            woken.forEach(Runnable::run);
        }
    }
}
