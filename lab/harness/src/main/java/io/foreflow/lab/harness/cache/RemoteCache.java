package io.foreflow.lab.harness.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.disks.DiskCounters;
import io.foreflow.agent.disks.DiskMonitor;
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
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An agent's connection to the cache of its emulated disks. lab/emulator/README.md has the protocol.
 */
public final class RemoteCache implements Cache, DiskMonitor.Finder {
    private static final int ANSWER_MAX_BYTES = 96;

    private final EventLoop loop;
    private final Address address;
    private final long sizeBytes;
    private final Map<String, CompletableFuture<String[]>> answersById = new HashMap<>();
    private final Map<Path, DiskCounters> disks = new ConcurrentHashMap<>();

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
        return ask("read", describe(range)).thenApply(words -> switch (words[0]) {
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

    @Override
    public List<DiskCounters> disksUnder(Path directory) {
        return List.of(disks.computeIfAbsent(directory, path -> new RemoteDisk(() -> ask("count", path.toString()))));
    }

    private CompletableFuture<String[]> ask(String verb, String subject) {
        String id = Long.toString(++lastId);
        CompletableFuture<String[]> answer = new CompletableFuture<>();
        answersById.put(id, answer);
        send(verb + " " + id + " " + subject);
        return answer;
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
        List<CompletableFuture<String[]>> reads = List.copyOf(answersById.values());
        answersById.clear();
        reads.forEach(read -> read.complete(new String[] {"lost"}));
    }

    private final class Answers extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
            String[] words = line.toString(UTF_8).split(" ", -1);
            CompletableFuture<String[]> read = words.length < 2 ? null : answersById.remove(words[1]);
            if (read == null) {
                context.close();
            } else {
                read.complete(words);
            }
        }
    }
}
