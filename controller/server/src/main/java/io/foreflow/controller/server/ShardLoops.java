package io.foreflow.controller.server;

import io.foreflow.common.net.CrowdedLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntSupplier;

/** A loop for each shard that this machine could run. A loop has no thread until a shard uses it. */
final class ShardLoops extends CrowdedLoops {
    private static final int SHARDS_MAX = 12;

    final List<EventLoop> all = new ArrayList<>();
    private final AtomicIntegerArray sockets = new AtomicIntegerArray(SHARDS_MAX);
    private final IntSupplier shards;

    ShardLoops(int cores, IntSupplier shards) {
        super("shard", Math.max(1, Math.min(cores * 3 / 4, SHARDS_MAX)));
        this.shards = shards;
        forEach(loop -> all.add((EventLoop) loop));
    }

    /** Moving a socket would end its session, so a new shard catches up by getting the new ones. */
    @Override
    public ChannelFuture register(Channel socket) {
        int emptiest = emptiest();
        sockets.incrementAndGet(emptiest);
        socket.closeFuture().addListener(closed -> sockets.decrementAndGet(emptiest));
        return all.get(emptiest).register(socket);
    }

    @Override
    protected long gatherNanos() {
        return shards.getAsInt() > 1 ? super.gatherNanos() : 0;
    }

    private int emptiest() {
        int best = 0;
        for (int shard = 1; shard < shards.getAsInt(); shard++) {
            best = sockets.get(shard) < sockets.get(best) ? shard : best;
        }
        return best;
    }
}
