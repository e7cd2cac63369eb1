import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelOutputShutdownException;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.crypto.AuthServerBootstrap;
import org.apache.spark.network.protocol.ChunkFetchRequest;
import org.apache.spark.network.protocol.Message;
import org.apache.spark.network.protocol.StreamRequest;
import org.apache.spark.network.sasl.SecretKeyHolder;
import org.apache.spark.network.server.TransportServerBootstrap;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;

/** Spark's shuffle service, with a witness on each side of the hook's place. Takes its name and its port. */
public class Server {
    static final SecretKeyHolder SECRET = new SecretKeyHolder() {
        @Override
        public String getSaslUser(String application) {
            return "sparkSaslUser";
        }

        @Override
        public String getSecretKey(String application) {
            return "a secret for tests";
        }
    };

    private static PrintStream record;
    private static String node;

    public static void main(String[] args) throws Exception {
        TransportConf conf = begin(args[0], args[1]);
        List<TransportServerBootstrap> steps = new ArrayList<>();
        if (conf.encryptionEnabled()) {
            steps.add(new AuthServerBootstrap(conf, SECRET));
        }
        steps.add((channel, handler) -> {
            channel.eventLoop().execute(() -> new Witness().watch(channel));
            return handler;
        });
        new TransportContext(conf, new ExternalBlockHandler(conf, null), true).createServer(Integer.parseInt(args[1]), steps);
        note("serving", "'port':%s", args[1]);
        Thread.currentThread().join();
    }

    /** Port 7338 is the encrypted one. */
    static TransportConf begin(String name, String port) throws IOException {
        node = name;
        record = record == null ? new PrintStream(new FileOutputStream("records/" + name + "." + now() + ".jsonl")) : record;
        Map<String, String> settings = new HashMap<>(Map.of(
                "spark.network.crypto.enabled", "" + port.equals("7338"),
                "spark.shuffle.io.maxRetries", "0",
                "spark.shuffle.io.serverThreads", "4",
                "spark.shuffle.io.clientThreads", "1"));
        System.getProperties().stringPropertyNames().forEach(key -> settings.put(key, System.getProperty(key)));
        return new TransportConf("shuffle", new MapConfigProvider(settings));
    }

    static long now() {
        return System.currentTimeMillis() * 1000;
    }

    static void note(String event, String fields, Object... values) {
        noteAt(now(), event, fields, values);
    }

    static void noteAt(long at, String event, String fields, Object... values) {
        record.print("{'at_us':%d,'node':'%s','event':'%s',%s}%n"
                .formatted(at, node, event, fields.formatted(values))
                .replace('\'', '"'));
    }

    /** A request is held if it does not reach Spark's handler within the call that brought it from the decoder. */
    private static class Witness {
        private final Map<Object, Long> came = new IdentityHashMap<>();
        private Object inHand;

        /** Of the request that Spark is answering, which it does before its handler returns. */
        private boolean wasHeld;

        private String file = "";
        private boolean isFetching;
        private long tick;

        /** The last tick but one. The thread then went through all its tasks, so no disk had it stuck. */
        private long awake;

        void watch(Channel channel) {
            var ticks = channel.eventLoop().scheduleWithFixedDelay(this::tick, 0, 10, TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(closed -> ticks.cancel(false));
            channel.pipeline().addAfter("decoder", "came", new ChannelDuplexHandler() {
                @Override
                public void write(ChannelHandlerContext context, Object reply, ChannelPromise promise) {
                    if (wasHeld && ((Message) reply).body() instanceof FileSegmentManagedBuffer block) {
                        file = block.getFile().getPath();
                        if (!block.getFile().exists()) {
                            note("answer_without_file", "'file':'%s'", file);
                        }
                    }
                    context.write(reply, promise).addListener(sent -> {
                        // A marked socket is shut down before it is closed, and Netty then wraps the cause.
                        Throwable why = sent.cause() instanceof ChannelOutputShutdownException down ? down.getCause() : sent.cause();
                        if (why instanceof FileNotFoundException) {
                            note("closed_for_file", "'why':'%s'", why);
                        }
                    });
                }

                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    if (message instanceof ChunkFetchRequest || message instanceof StreamRequest) {
                        came.put(message, now());
                        if (!isFetching) {
                            isFetching = true;
                            note("fetching", "'client':'%s'", channel.remoteAddress());
                        }
                    }
                    inHand = message;
                    context.fireChannelRead(message);
                    inHand = null;
                }
            });
            channel.pipeline().addBefore("handler", "went", new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    Long since = came.remove(message);
                    wasHeld = since != null && message != inHand;
                    file = "";
                    long went = now();
                    context.fireChannelRead(message);
                    if (wasHeld) {
                        noteAt(went, "held", "'from_us':%d,'awake_us':%d,'file':'%s','thread':%d", since, awake, file, Witness.this.hashCode());
                    }
                }
            });
        }

        private void tick() {
            if (awake > 0 && now() - awake > 40_000) {
                note("late_tick", "'from_us':%d,'awake_us':%d,'thread':%d", tick, awake, hashCode());
            }
            awake = tick;
            tick = now();
        }
    }
}
