package io.foreflow.agent.frameworks.files;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import io.foreflow.linux.Libc;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The kernel's news of directories, for all disks. Java's own service adds every watch on one thread, which a hung disk
 * stops, and wakes two threads for each temporary file. Here the caller adds its own watches, and the one thread that
 * reads events touches no disk. Safe from any thread.
 */
final class Inotify implements AutoCloseable {
    static final int MODIFY = 0x2;
    static final int CLOSE_WRITE = 0x8;

    /** In place of a descriptor, when the user has no instance left. Every subscription then fails. */
    static final int NONE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Inotify.class);
    private static final int MOVED_TO_OR_CREATED = 0x80 | 0x100;
    private static final int MOVED_FROM_OR_DELETED = 0x40 | 0x200;
    private static final int OVERFLOW = 0x4000;
    private static final int IGNORED = 0x8000;
    private static final int ONLY_DIRECTORY = 0x0100_0000;
    private static final int ADD_TO_MASK = 0x2000_0000;
    private static final int HEADER_BYTES = 16;

    /** After events that nobody wanted, so that a map's hundreds of temporary files come in a few batches. */
    private static final long PAUSE_NANOS = 2_000_000;

    /** Called on the reading thread, which it must not block. */
    interface Subscriber {
        /** Returns whether the name matters. It exists unless it has been deleted or renamed. */
        boolean changed(String name, boolean exists);

        void eventsLost();

        /** The directory has been deleted or unmounted. */
        void watchEnded();
    }

    private final int descriptor;

    /** The kernel has one watch for a directory, however many ask. Guarded by this. */
    private final Map<Integer, List<Subscriber>> subscribers = new HashMap<>();

    private boolean closed;
    private volatile long gatherNanos;

    Inotify() {
        this(newInstance());
    }

    Inotify(int descriptor) {
        this.descriptor = descriptor;
        if (descriptor != NONE) {
            new DefaultThreadFactory("file-events", true)
                    .newThread(this::readEvents)
                    .start();
        }
    }

    /**
     * May wait for the disk. Events from before it returns can be missed.
     *
     * @param writes which events of writes to add to those of names that come and go
     * @return what ends the subscription
     */
    Runnable subscribe(Path directory, int writes, Subscriber subscriber) throws IOException {
        while (true) {
            int watch = addWatch(directory, writes);
            synchronized (this) {
                subscribers.computeIfAbsent(watch, key -> new ArrayList<>(1)).add(subscriber);
            }
            // The watch may have ended before the subscriber could be told. The kernel would then give another number.
            boolean stillWatched = false;
            try {
                stillWatched = addWatch(directory, writes) == watch;
            } finally {
                if (!stillWatched) {
                    unsubscribe(watch, subscriber);
                }
            }
            if (stillWatched) {
                return () -> unsubscribe(watch, subscriber);
            }
        }
    }

    /** Whether a subscription failed because the user has reached {@code fs.inotify.max_user_watches}. */
    static boolean isOutOfWatches(IOException failure) {
        return failure.getCause() instanceof LastErrorException e && e.getErrorCode() == Libc.ENOSPC;
    }

    /** A busy executor logs hundreds of lines a second, and each would wake three threads. */
    void gatherFor(long nanos) {
        gatherNanos = nanos;
    }

    /** Ending a watch raises an event, which wakes the reading thread to close the descriptor. */
    @Override
    public synchronized void close() {
        if (!closed && descriptor != NONE) {
            closed = true;
            try {
                Libc.inotify_rm_watch(descriptor, Libc.inotify_add_watch(descriptor, "/proc", MODIFY));
            } catch (LastErrorException e) {
                subscribers.keySet().forEach(watch -> Libc.inotify_rm_watch(descriptor, watch));
            }
        }
    }

    private static int newInstance() {
        try {
            return Libc.inotify_init1(Libc.O_CLOEXEC);
        } catch (LastErrorException e) {
            LOG.warn("Files will be polled, which is slower: raise fs.inotify.max_user_instances ({})", e.getMessage());
            return NONE;
        }
    }

    private int addWatch(Path directory, int writes) throws IOException {
        try {
            return Libc.inotify_add_watch(
                    descriptor,
                    directory.toString(),
                    MOVED_TO_OR_CREATED | MOVED_FROM_OR_DELETED | writes | ONLY_DIRECTORY | ADD_TO_MASK);
        } catch (LastErrorException e) {
            throw new IOException(e);
        }
    }

    private synchronized void unsubscribe(int watch, Subscriber subscriber) {
        List<Subscriber> left = subscribers.get(watch);
        if (!closed && left != null && left.remove(subscriber) && left.isEmpty()) {
            subscribers.remove(watch);
            Libc.inotify_rm_watch(descriptor, watch);
        }
    }

    private void readEvents() {
        ByteBuffer events = ByteBuffer.allocateDirect(32 * 1024).order(ByteOrder.nativeOrder());
        while (true) {
            // Only a signal makes it fail.
            int length = (int) Math.max(0, Libc.read(descriptor, events, events.capacity()));
            boolean wanted;
            synchronized (this) {
                if (closed) {
                    Libc.close(descriptor);
                    return;
                }
                wanted = dispatch(events.limit(length));
            }
            if (length < events.capacity() / 2) {
                LockSupport.parkNanos(wanted ? gatherNanos : Math.max(gatherNanos, PAUSE_NANOS));
            }
        }
    }

    /** An event is its watch, its mask, a cookie and the length of the padded name that follows. */
    private boolean dispatch(ByteBuffer events) {
        boolean wanted = false;
        for (int at = 0; at < events.limit(); at += HEADER_BYTES + events.getInt(at + 12)) {
            List<Subscriber> concerned = subscribers.getOrDefault(events.getInt(at), List.of());
            int mask = events.getInt(at + 4);
            int nameBytes = events.getInt(at + 12);
            if ((mask & OVERFLOW) != 0) {
                subscribers.values().forEach(all -> all.forEach(Subscriber::eventsLost));
            } else if ((mask & IGNORED) != 0) {
                subscribers.remove(events.getInt(at));
                concerned.forEach(Subscriber::watchEnded);
            } else if (nameBytes > 0) {
                byte[] padded = new byte[nameBytes];
                events.get(at + HEADER_BYTES, padded);
                String name = Native.toString(padded);
                for (Subscriber subscriber : concerned) {
                    wanted |= subscriber.changed(name, (mask & MOVED_FROM_OR_DELETED) == 0);
                }
            }
        }
        return wanted;
    }
}
