package io.foreflow.lab.harness.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.server.Cache;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An agent's connection to the cache of its emulated disks. docs/lab/fabric.md has the protocol.
 */
public final class RemoteCache implements Cache {
    private static final int ANSWER_MAX_BYTES = 64;

    private final EventLoop loop;
    private final Address address;
    private final long sizeBytes;
    private final Map<String, CompletableFuture<String>> readsById = new HashMap<>();

    private @Nullable ChannelFuture connection;
    private long lastId;

    /** How the agent finds it. */
    public static final class Provider implements Cache.Emulated {
        @Override
        public Cache connect(EventLoop loop, Address address, long sizeBytes) {
            return new RemoteCache(loop, address, sizeBytes);
        }
    }

    RemoteCache(EventLoop loop, Address address, long sizeBytes) {
        Network.PLAIN.requireAllowed(address);
        this.loop = loop;
        this.address = address;
        this.sizeBytes = sizeBytes;
    }

    @Override
    public CompletableFuture<Long> load(Range range) {
        String id = Long.toString(++lastId);
        CompletableFuture<String> read = new CompletableFuture<>();
        readsById.put(id, read);
        send("read " + id + " " + describe(range));
        return read.thenApply(word -> switch (word) {
            case "done" -> range.lengthBytes();
            case "cached" -> 0L;
            default -> -1L;
        });
    }

    @Override
    public void drop(Range range) {
        if (connection != null) {
            send("drop " + describe(range));
        }
    }

    @Override
    public long spareBytes() {
        return sizeBytes;
    }

    private static String describe(Range range) {
        return range.offset() + " " + range.lengthBytes() + " " + range.file();
    }

    private void send(String line) {
        ChannelFuture current = connection;
        if (current == null) {
            current = Network.PLAIN.connect(loop, address, fresh -> fresh.pipeline()
                    .addLast(new LineBasedFrameDecoder(ANSWER_MAX_BYTES), new Answers(), CloseOnError.INSTANCE));
            connection = current;
            current.channel().closeFuture().addListener(closed -> lost());
        }
        Channel channel = current.channel();
        current.addListener(connected -> channel.writeAndFlush(ByteBufUtil.writeUtf8(channel.alloc(), line + "\n")));
    }

    private void lost() {
        connection = null;
        List<CompletableFuture<String>> reads = List.copyOf(readsById.values());
        readsById.clear();
        reads.forEach(read -> read.complete("lost"));
    }

    private final class Answers extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
            String answer = line.toString(UTF_8);
            CompletableFuture<String> read = readsById.remove(answer.substring(answer.indexOf(' ') + 1));
            if (read == null) {
                context.close();
            } else {
                read.complete(answer.split(" ", 2)[0]);
            }
        }
    }
}
