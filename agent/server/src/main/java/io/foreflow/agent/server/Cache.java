package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.server.pagecache.BlockDisk;
import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where reading ahead puts its bytes. The shuffle server still sends every one of them. Called on the event loop. */
public interface Cache {
    /** Some bytes of a file on one of the host's disks. */
    record Range(int disk, Path file, long offset, long lengthBytes) {
        public long end() {
            return offset + lengthBytes;
        }
    }

    /** Reaches the cache of an emulated disk. The lab provides it, as a Java service. */
    interface Emulated {
        Cache connect(EventLoop loop, Address address, long sizeBytes);

        static Emulated find() {
            return ServiceLoader.load(Emulated.class)
                    .findFirst()
                    .orElseThrow(
                            () -> new BadInputException("the key 'cache' needs the lab, which only a checkout has"));
        }
    }

    /** Completes on any thread, with how many bytes the disk read for it, or -1 if it failed. */
    CompletableFuture<Long> load(Range range);

    /** Completes on any thread, and waits for no read of the disk's. It is false where that cannot be told. */
    default CompletableFuture<Boolean> isCached(Range range) {
        return CompletableFuture.completedFuture(false);
    }

    /** The disk with this {@code st_dev}, unless its tables are to be left alone. */
    default Optional<BlockDisk> tablesOn(long device) {
        return Optional.empty();
    }

    /** False only if all of the host's disks are known to be flash. */
    default boolean mayAnyDiskSeek() {
        return true;
    }

    /** False only if {@link #tablesOn} is known to give no disk. */
    default boolean mayHaveTablesToSchedule() {
        return true;
    }

    /** Begins a load that nobody waits for. Waiting would read back pages that have been sent and dropped meanwhile. */
    default void startLoad(Range range) {}

    /** Starts to read again whatever has been taken away of a range that was loaded. */
    default void refresh(Range range) {}

    /** See {@link io.foreflow.agent.scheduler.HostScheduler.Actions#deviceBytes}. */
    default long deviceBytes(int disk) {
        return 0;
    }

    /** The queue in which the disk's tables and spills wait, if the scheduler's reads are to wait there too. */
    default @Nullable DiskQueue queueOf(int disk) {
        return null;
    }

    void drop(Range range);

    /** Gives up the drops that have yet to be made or repeated. */
    default void cancelDrops() {}

    /** From now on, looks after the files that running tasks write on these disks, and on no others. */
    default void lookAfter(List<TaskFiles> disks) {}

    /** How much it can hold now. */
    long spareBytes();

    /** Whether pages that have yet to be written are pushing all others out. */
    default boolean areWritesBehind() {
        return false;
    }

    default long hostSpareBytes() {
        return spareBytes();
    }

    /** Makes the head of a file that has just been written outlast other pages. */
    default void keep(Range range) {}

    /** Writes all of the range's file out, in one run. */
    default void write(Range range) {}

    default void bindTo(MeterRegistry metrics) {}
}
