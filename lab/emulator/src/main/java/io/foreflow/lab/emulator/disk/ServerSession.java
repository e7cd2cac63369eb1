package io.foreflow.lab.emulator.disk;

import io.foreflow.lab.shim.PacedSend;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The disks' end of a connection from a server's {@link PacedSend}. */
final class ServerSession extends SimpleChannelInboundHandler<String> {
    private static final Pattern REQUEST = Pattern.compile("(\\S+) (\\d{1,18}) (\\d{1,18}) (.+)");

    private final EmulatedCache cache;
    private final Loads loads;
    private final Function<Path, Optional<Drive>> driveOf;
    private final EmulatedDisks.Listener listener;
    private @Nullable ServerRead read;

    ServerSession(
            EmulatedCache cache,
            Loads loads,
            Function<Path, Optional<Drive>> driveOf,
            EmulatedDisks.Listener listener) {
        this.cache = cache;
        this.loads = loads;
        this.driveOf = driveOf;
        this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, String line) {
        if (!line.isEmpty()) {
            begin(
                    line,
                    bytes -> context.writeAndFlush(
                            context.alloc().buffer(Integer.BYTES).writeInt(bytes)));
        } else if (read != null) {
            read.grantSent();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        giveUp();
    }

    private void begin(String line, IntConsumer grant) {
        Matcher request = REQUEST.matcher(line);
        if (!request.matches()) {
            throw new CorruptedFrameException("not a request for a block");
        }
        long offset = Long.parseLong(request.group(2));
        long length = Long.parseLong(request.group(3));
        Path file = Path.of(request.group(4));
        giveUp();
        listener.blockBegan(request.group(1), length);
        Optional<Drive> drive = driveOf.apply(file);
        if (drive.isPresent()) {
            read = new ServerRead(new Extent(drive.get(), file, offset, length), cache, loads, grant);
            read.advance();
        } else {
            for (long left = length; left > 0; left -= Integer.MAX_VALUE) {
                grant.accept((int) Math.min(left, Integer.MAX_VALUE));
            }
        }
    }

    private void giveUp() {
        if (read != null) {
            read.giveUp();
            read = null;
        }
    }
}
