package io.foreflow.lab.emulator.disk;

import io.foreflow.common.net.CloseOnError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An agent's connection to the cache port. The agent sends lines of {@code read ID OFFSET LENGTH PATH} and {@code drop
 * OFFSET LENGTH PATH}, and each read is answered with {@code done ID} or {@code refused ID}. When the connection closes,
 * the cache is emptied.
 */
final class CacheSession extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int LINE_MAX_BYTES = 8192;
    private static final int READS_MAX = 4096;
    private static final Pattern LINE = Pattern.compile("(?:read (\\S{1,20})|drop) (\\d{1,18}) (\\d{1,18}) (.+)");

    private final Channel channel;
    private final EmulatedCache cache;
    private final Function<Path, Optional<Drive>> driveOf;
    private final Set<Read> reads = new LinkedHashSet<>();

    private CacheSession(Channel channel, EmulatedCache cache, Function<Path, Optional<Drive>> driveOf) {
        this.channel = channel;
        this.cache = cache;
        this.driveOf = driveOf;
    }

    static void serve(Channel channel, EmulatedCache cache, Function<Path, Optional<Drive>> driveOf) {
        channel.pipeline()
                .addLast(
                        new LineBasedFrameDecoder(LINE_MAX_BYTES, true, true),
                        new CacheSession(channel, cache, driveOf),
                        CloseOnError.INSTANCE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        if (!channel.isActive()) {
            return;
        }
        Matcher line = LINE.matcher(bytes.toString(StandardCharsets.UTF_8));
        if (!line.matches()) {
            throw new CorruptedFrameException("neither a read nor a drop");
        }
        long offset = Long.parseLong(line.group(2));
        long length = Long.parseLong(line.group(3));
        Path file = Path.of(line.group(4));
        if (line.group(1) == null) {
            drop(file, offset, length);
        } else {
            read(line.group(1), file, offset, length);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        List.copyOf(reads).forEach(Read::end);
        cache.dropAll();
    }

    private void read(String id, Path file, long offset, long length) {
        Optional<Drive> drive = driveOf.apply(file);
        if (length == 0) {
            answer("done", id);
        } else if (drive.isEmpty() || reads.size() >= READS_MAX || !cache.reserve(length)) {
            answer("refused", id);
        } else {
            Read read = new Read(id, drive.get(), file, offset, offset + length);
            reads.add(read);
            drive.get().open(read);
        }
    }

    /** Also ends the reads that have nothing left to do outside the range. */
    private void drop(Path file, long offset, long length) {
        for (Read read : List.copyOf(reads)) {
            if (read.file.equals(file) && read.position >= offset && read.end <= offset + length) {
                read.end();
            }
        }
        cache.drop(file, offset, length);
    }

    private void answer(String word, String id) {
        channel.writeAndFlush(ByteBufUtil.writeUtf8(channel.alloc(), word + " " + id + "\n"));
    }

    private final class Read extends DiskArm.Stream {
        final String id;
        final Drive drive;
        final Path file;
        final long end;
        long position;

        Read(String id, Drive drive, Path file, long position, long end) {
            this.id = id;
            this.drive = drive;
            this.file = file;
            this.position = position;
            this.end = end;
        }

        @Override
        boolean isHeld() {
            return false;
        }

        @Override
        long availableBytes() {
            return end - position;
        }

        @Override
        void deliver(long bytes) {
            cache.add(file, position, bytes);
            position += bytes;
            if (position == end) {
                end();
            }
        }

        void end() {
            reads.remove(this);
            drive.close(this);
            cache.release(end - position);
            answer(position == end ? "done" : "refused", id);
        }
    }
}
