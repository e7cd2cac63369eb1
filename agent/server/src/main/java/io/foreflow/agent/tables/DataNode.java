package io.foreflow.agent.tables;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.scans.Run;
import io.foreflow.agent.scheduler.scans.Scan;
import io.foreflow.agent.server.pagecache.BlockDisk.BlockFiles;
import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Orders;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns what one DataNode's hook says into scans. Any user may connect a hook, so a read that makes no sense, or finds no
 * memory, is released whole and forgotten. The DataNode then reads it as it would with no agent. The event loop owns this.
 */
public final class DataNode {
    /** About what a read or a load takes of the heap, besides its names. */
    private static final int READ_BYTES = 600;

    /** Together they leave a read half of the 4 s for which the hook will hold it. */
    private static final int WAITS_FOR_WRITES_MAX = 20;

    private static final long WAIT_FOR_WRITES_NANOS = 100_000_000;

    private final Tables tables;
    private final Orders orders;
    private final int uid;
    private final Allowance heap;
    private final Long2ObjectMap<Read> reads = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Unplaced> unplaced = new Long2ObjectOpenHashMap<>();

    DataNode(Tables tables, Orders orders, int uid, Allowance heap) {
        this.tables = tables;
        this.orders = orders;
        this.uid = uid;
        this.heap = heap;
    }

    public void written(byte[] bytes) {
        decode(bytes)
                .filter(call -> tables.memory.mustMakeRoom(call.fileBytes))
                .ifPresent(named -> resolve(named, heapBytes(bytes), found -> found.ifPresent(this::flush)));
    }

    /** Returns whether it will release the stream's chunks. */
    public boolean opened(long stream, byte[] bytes) {
        ended(stream);
        Unplaced read = new Unplaced(stream, heapBytes(bytes));
        unplaced.put(stream, read);
        if (!decode(bytes)
                .map(call -> resolve(call, read.heapBytes, found -> read.place(Volumes.describe(call), found)))
                .orElse(false)) {
            unplaced.remove(stream);
        }
        read.isPromised = unplaced.containsKey(stream);
        return read.isPromised || reads.containsKey(stream);
    }

    public void asked(long stream, int chunk) {
        Unplaced waiting = unplaced.get(stream);
        if (waiting != null) {
            waiting.asked++;
        }
        Read read = reads.get(stream);
        if (read == null) {
            return;
        }
        if (chunk == read.asked++ && chunk < read.call.chunks() && tables.isActive()) {
            read.disk.scans().reached(read, read.call.startOf(chunk), tables.timers.nanoTime());
        } else {
            read.letGo();
        }
    }

    public void ended(long stream) {
        unplaced.remove(stream);
        Read read = reads.remove(stream);
        if (read != null) {
            read.disk.scans().ended(read);
            read.unuse();
        }
    }

    public void closed() {
        unplaced.clear();
        for (long stream : reads.keySet().toLongArray()) {
            ended(stream);
        }
    }

    /** Returns false if nothing will be told. */
    private boolean resolve(BlockCall call, long heapBytes, Consumer<Optional<BlockCall>> then) {
        if (!tables.isActive() || !heap.take(heapBytes)) {
            return false;
        }
        tables.volumesOf(uid).resolve(call, found -> {
            heap.give(heapBytes);
            then.accept(found);
        });
        return true;
    }

    private void flush(BlockCall call) {
        tables.diskOf(call).ifPresent(disk -> disk.pages().flush(filesOf(call)));
    }

    private static long heapBytes(byte[] call) {
        return READ_BYTES + 2L * call.length;
    }

    private BlockFiles filesOf(BlockCall call) {
        return new BlockFiles(call.file, call.checksumFile, uid);
    }

    private static Optional<BlockCall> decode(byte[] bytes) {
        try {
            return Optional.of(BlockCall.decode(bytes));
        } catch (IOException nonsense) {
            return Optional.empty();
        }
    }

    /** A read whose disk is being looked for. */
    private final class Unplaced {
        final long stream;
        final long heapBytes;
        int asked;
        boolean isPromised;

        Unplaced(long stream, long heapBytes) {
            this.stream = stream;
            this.heapBytes = heapBytes;
        }

        void place(String directory, Optional<BlockCall> found) {
            if (!unplaced.remove(stream, this)) {
                return;
            } else if (found.isEmpty()) {
                tables.countLoad(directory, -1);
            }
            Optional<Tables.Disk> disk = found.flatMap(tables::diskOf);
            if (disk.isPresent() && asked <= 1 && heap.take(heapBytes)) {
                reads.put(stream, new Read(stream, directory, found.get(), disk.get(), heapBytes));
                if (asked == 1) {
                    asked(stream, 0);
                }
            } else if (isPromised) {
                orders.release(stream, Orders.ALL);
            }
        }
    }

    private final class Read extends Scan {
        final long stream;
        final String directory;
        final BlockCall call;
        final Tables.Disk disk;
        final long heapBytes;
        int asked;

        /** Its stream and its loads. Those may outlast the stream on a disk that hangs. */
        int users = 1;

        long movedBytes = -1;
        int waitsLeft = WAITS_FOR_WRITES_MAX;
        boolean isWaitingForWrites;

        Read(long stream, String directory, BlockCall call, Tables.Disk disk, long heapBytes) {
            super(call.file, call.fileBytes, BlockCall.footerStart(call.fileBytes), call.start, call.end);
            this.stream = stream;
            this.directory = directory;
            this.call = call;
            this.disk = disk;
            this.heapBytes = heapBytes;
        }

        @Override
        protected void load(Run run) {
            users++;
            disk.pages()
                    .load(
                            filesOf(call),
                            run.start,
                            run.end,
                            run.overtakes,
                            () -> orders.release(stream, call.chunkAt(run.end - 1)))
                    .thenAccept(diskBytes -> tables.timers.execute(() -> loaded(run, diskBytes)));
        }

        @Override
        protected void drop(Run run) {
            tables.droppedBytes.increment((double) run.sizeBytes());
            disk.pages().drop(filesOf(call), run.start, run.end);
        }

        /** What a task reads, it soon writes. So holding scans back is how the agent keeps unwritten pages from filling the cache. */
        @Override
        protected boolean isHeldBack() {
            if (isWaitingForWrites) {
                return true;
            } else if (waitsLeft == 0 || !isLong() || !tables.areWritesBehind.getAsBoolean() || !hasDiskMoved()) {
                waitsLeft = 0;
                return false;
            }
            waitsLeft--;
            isWaitingForWrites = true;
            tables.timers.after(WAIT_FOR_WRITES_NANOS, () -> {
                isWaitingForWrites = false;
                disk.scans().goOn(this, tables.timers.nanoTime());
            });
            return true;
        }

        /** The unwritten pages may be another disk's, which may hang. */
        boolean hasDiskMoved() {
            long beforeBytes = movedBytes;
            movedBytes = disk.pages().movedBytes();
            return movedBytes != beforeBytes;
        }

        void loaded(Run run, long diskBytes) {
            if (diskBytes < 0) {
                letGo();
            }
            tables.countLoad(directory, diskBytes);
            disk.scans().loadEnded(run, Load.Outcome.of(diskBytes, run.sizeBytes()), tables.timers.nanoTime());
            unuse();
        }

        void letGo() {
            orders.release(stream, Orders.ALL);
            ended(stream);
        }

        void unuse() {
            if (--users == 0) {
                heap.give(heapBytes);
            }
        }
    }
}
