package io.foreflow.common.net;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Goes last in a pipeline, so that an oversized or malformed frame closes its connection and nothing else. */
@ChannelHandler.Sharable
public final class CloseOnError extends ChannelInboundHandlerAdapter {
    public static final CloseOnError INSTANCE = new CloseOnError();

    private static final Logger LOG = LoggerFactory.getLogger(CloseOnError.class);

    private CloseOnError() {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            LOG.debug("Lost {}: {}", context.channel(), cause.toString());
        } else {
            LOG.warn("Closing {}", context.channel(), cause);
        }
        context.close();
    }
}
