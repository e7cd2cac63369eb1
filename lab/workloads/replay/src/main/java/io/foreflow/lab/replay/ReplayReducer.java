package io.foreflow.lab.replay;

import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.Message.Output;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.scenario.Job;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/**
 * The fetching of one reduce task. Each fetch is started by the network thread that finished the last one, so that no
 * hand-over between threads sets the pace.
 */
final class ReplayReducer {
    /** The blocks that it got, in order of arrival. */
    record Receipt(IntList maps, LongList sizesBytes, LongList checksums) {}

    private final Job job;
    private final int partition;
    private final int parallelFetches;
    private final IntToLongFunction outputTaskIds;
    private final BlockSource source;
    private final BiConsumer<Message, Receipt> onEnd;
    private final int[] order;
    private final BitSet unasked = new BitSet();
    private final BitSet received = new BitSet();
    private final Receipt receipt = new Receipt(new IntArrayList(), new LongArrayList(), new LongArrayList());
    private int open;
    private boolean ended;

    ReplayReducer(
            Job job,
            int partition,
            int parallelFetches,
            IntToLongFunction outputTaskIds,
            BlockSource source,
            BiConsumer<Message, Receipt> onEnd) {
        this.job = job;
        this.partition = partition;
        this.parallelFetches = parallelFetches;
        this.outputTaskIds = outputTaskIds;
        this.source = source;
        this.onEnd = onEnd;
        this.order = job.fetchOrder(partition);
        unasked.set(0, order.length);
    }

    /** Opens as many fetches as it may. Call it at the start, and whenever another map has finished. */
    synchronized void proceed() {
        for (int place = unasked.nextSetBit(0);
                place >= 0 && open < parallelFetches && !ended;
                place = unasked.nextSetBit(place + 1)) {
            long taskId = outputTaskIds.applyAsLong(order[place]);
            if (taskId != Output.NONE) {
                unasked.clear(place);
                fetch(order[place], taskId);
            }
        }
        if (open == 0 && unasked.isEmpty()) {
            end(new Message.Reduced(
                    job.index(), partition, receipt.sizesBytes().longStream().sum()));
        }
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    synchronized void cancel() {
        ended = true;
    }

    private void fetch(int map, long taskId) {
        long sizeBytes = job.blockBytes(map, partition);
        if (sizeBytes == 0) {
            return;
        }
        open++;
        String blockId = ExecutorFiles.blockId(taskId, partition);
        source.fetch(job.mapHost(map), Script.application(job), blockId, sizeBytes, new BlockSource.Receiver() {
            @Override
            public void received(ByteBuffer block) {
                check(map, sizeBytes, block);
            }

            @Override
            public void failed() {
                end(new Message.FetchFailed(job.index(), partition, map, taskId));
            }
        });
    }

    private synchronized void check(int map, long sizeBytes, ByteBuffer block) {
        if (ended) {
            return;
        }
        open--;
        CRC32C checksum = new CRC32C();
        checksum.update(block.duplicate());
        receipt.maps().add(map);
        receipt.sizesBytes().add(block.remaining());
        receipt.checksums().add(checksum.getValue());
        boolean first = !received.get(map);
        received.set(map);
        if (first
                && block.remaining() == sizeBytes
                && BlockContents.of(job.index(), map, partition).matches(block)) {
            proceed();
        } else {
            end(new Message.WrongBytes(job.index(), partition, map));
        }
    }

    private synchronized void end(Message result) {
        if (!ended) {
            ended = true;
            onEnd.accept(result, receipt);
        }
    }
}
