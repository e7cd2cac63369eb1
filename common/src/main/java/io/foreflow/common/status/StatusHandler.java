package io.foreflow.common.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one request on a status connection, and closes it. */
final class StatusHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(StatusHandler.class);
    private static final int ANSWER_SECONDS = 2;

    private final Map<String, Route> routes;
    private final Supplier<Optional<String>> adminToken;

    StatusHandler(Map<String, Route> routes, Supplier<Optional<String>> adminToken) {
        this.routes = routes;
        this.adminToken = adminToken;
    }

    /** Goes before this handler. It gathers as much of a body as the request's head entitles it to. */
    ChannelHandler bodyLimit() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                int maxBytes = Route.BODY_MAX_BYTES;
                if (message instanceof HttpRequest head && isOperator(context.channel(), head)) {
                    Route route = routes.get(new QueryStringDecoder(head.uri()).rawPath());
                    maxBytes = route == null ? maxBytes : route.bodyMaxBytes();
                }
                context.pipeline().replace(this, null, new HttpObjectAggregator(maxBytes));
                context.fireChannelRead(message);
            }
        };
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        answer(context.channel(), request)
                .exceptionally(StatusHandler::failure)
                .thenAccept(reply -> send(context.channel(), reply));
    }

    private CompletableFuture<Reply> answer(Channel channel, FullHttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return refuse(400, "not an HTTP request");
        }
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        Route route = routes.get(uri.path());
        if (route == null) {
            return refuse(
                    Reply.NOT_FOUND,
                    "no such page; this node has "
                            + routes.keySet().stream().sorted().toList());
        }
        HttpMethod method = route.changesState() ? HttpMethod.POST : HttpMethod.GET;
        if (!request.method().equals(method)) {
            return refuse(405, "use " + method);
        }
        if (route.changesState() && !isOperator(channel, request)) {
            return refuse(
                    403,
                    "this takes an operator's certificate and any Authorization header or, without TLS, the node's admin token");
        }
        Map<String, String> query = new HashMap<>();
        uri.parameters().forEach((name, values) -> query.put(name, values.get(0)));
        Upload body = new Upload(
                ByteBufUtil.getBytes(request.content()),
                request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "").toLowerCase(Locale.ROOT));
        if (route.mayBeSlow()) {
            channel.pipeline().remove(ReadTimeoutHandler.class);
            return route.handler().apply(query, body);
        }
        CompletableFuture<Reply> answer = route.handler().apply(query, body);
        StatusClient.timeOut(answer, channel.eventLoop(), TimeUnit.SECONDS.toMillis(ANSWER_SECONDS));
        return answer;
    }

    private boolean isOperator(Channel channel, HttpRequest request) {
        // A browser offers its certificate to any page's request, but cannot add this header across origins.
        String offered = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        if (offered == null) {
            return false;
        }
        return Network.certified(channel)
                .map(peer -> peer.role() == NodeId.Role.OPERATOR)
                .orElseGet(() -> adminToken
                        .get()
                        .filter(token ->
                                MessageDigest.isEqual(("Bearer " + token).getBytes(UTF_8), offered.getBytes(UTF_8)))
                        .isPresent());
    }

    private static CompletableFuture<Reply> refuse(int code, String message) {
        return CompletableFuture.completedFuture(Reply.text(code, message));
    }

    private static Reply failure(Throwable wrapped) {
        if (wrapped.getCause() instanceof BadInputException refusal) {
            return Reply.text(400, String.valueOf(refusal.getMessage()));
        }
        if (wrapped instanceof TimeoutException) {
            return Reply.text(503, "the node does not answer");
        }
        LOG.warn("A status request failed", wrapped);
        return Reply.text(500, "failed; see the node's log");
    }

    private static void send(Channel channel, Reply reply) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.code()));
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType() + "; charset=utf-8")
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set("x-content-type-options", "nosniff");
        HttpContent body = contentOf(reply.body());
        Iterator<String> more = reply.more().iterator();
        // Either way, the client can tell an answer that broke off.
        if (more.hasNext()) {
            HttpUtil.setTransferEncodingChunked(head, true);
        } else {
            HttpUtil.setContentLength(head, body.content().readableBytes());
        }
        channel.write(head);
        channel.write(body);
        sendRest(channel, more);
    }

    /** Other connections have their turn between two pieces. */
    private static void sendRest(Channel channel, Iterator<String> pieces) {
        if (!pieces.hasNext()) {
            channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        channel.writeAndFlush(contentOf(pieces.next())).addListener(sent -> {
            if (sent.isSuccess()) {
                channel.eventLoop().schedule(() -> sendRest(channel, pieces), 0, TimeUnit.SECONDS);
            } else {
                channel.close();
            }
        });
    }

    private static HttpContent contentOf(String text) {
        return new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    }
}
