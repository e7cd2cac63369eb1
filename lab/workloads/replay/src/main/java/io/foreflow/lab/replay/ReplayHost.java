package io.foreflow.lab.replay;

import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.MessageCodec;
import io.foreflow.lab.contract.ReplayConfig;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;
import org.jspecify.annotations.Nullable;

/** One machine of a replay: a Spark worker's shuffle service and executors. It ends when its driver does. */
public final class ReplayHost {
    private static final long PULSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long CONNECT_RETRY_MILLIS = 200;

    /** Spark's defaults, but for the threads, and no search for links in the path of every block. */
    private static final Map<String, String> SPARK_SETTINGS = Map.of(
            "spark.shuffle.io.mode",
            "NIO",
            "spark.shuffle.service.verifyBlockPathsAtRead",
            "false",
            "spark.shuffle.io.clientThreads",
            "1");

    private final ReplayConfig config;
    private final Script script;
    private final Threads threads = new Threads();
    private final FetchMeter meter = new FetchMeter();
    private final ShuffleService service;
    private final ShuffleClient client;
    private final JobExecutor.Services services;
    private final Map<Integer, JobExecutor> executors = new HashMap<>();
    private volatile @Nullable Channel driver;

    private ReplayHost(ReplayConfig config) throws IOException {
        this.config = config;
        this.script = Script.of(Scenario.read(config.scenario()));
        Map<String, String> settings = new HashMap<>(SPARK_SETTINGS);
        settings.put("spark.shuffle.io.serverThreads", Integer.toString(config.serverThreads()));
        TransportConf conf = new TransportConf("shuffle", new MapConfigProvider(settings));
        this.service = new ShuffleService(conf);
        this.client = new ShuffleClient(conf, config.routes(), meter, threads);
        this.services = new JobExecutor.Services(
                script.scenario().framework(),
                threads,
                client,
                meter,
                HistoryFiles.open(config.history(), "host" + config.host()),
                this::tellDriver);
    }

    /** Takes the path of a {@link ReplayConfig}. */
    public static void main(String[] args) throws IOException, InterruptedException {
        new ReplayHost(SettingsFile.read(Path.of(args[0]), ReplayConfig.class).value()).serve();
        System.exit(0);
    }

    private void serve() throws InterruptedException {
        // Spark's service also recovers its executors before it listens.
        script.jobs().stream().map(this::filesOf).filter(ExecutorFiles::exist).forEach(service::register);
        service.listen(config.server());
        Channel channel = connect();
        driver = channel;
        tellDriver(new Message.Hello(config.host()));
        threads.onMain(0, this::pulse);
        channel.closeFuture().await();
    }

    private Channel connect() throws InterruptedException {
        Network network = Network.of(config.tls());
        EventLoopGroup loop = Network.eventLoops("driver-link", 1);
        while (true) {
            ChannelFuture attempt =
                    network.connect(loop, config.driver(), channel -> MessageCodec.addTo(channel.pipeline())
                            .addLast(new Orders(), CloseOnError.INSTANCE));
            if (attempt.await().isSuccess()) {
                return attempt.channel();
            }
            Thread.sleep(CONNECT_RETRY_MILLIS);
        }
    }

    private void obey(Message message) throws IOException {
        if (message instanceof Message.Open open) {
            open(script.jobs().get(open.job()));
        } else if (message instanceof Message.Close close) {
            close(script.jobs().get(close.job()));
        } else if (message instanceof Message.RunMap order) {
            executorOf(order.job()).run(order);
        } else if (message instanceof Message.RunReducer order) {
            executorOf(order.job()).run(order);
        } else if (message instanceof Message.Output output) {
            executorOf(output.job()).learn(output);
        }
    }

    private void open(Job job) throws IOException {
        ExecutorFiles files = filesOf(job);
        files.create();
        service.register(files);
        ExecutorLogWriter log = new ExecutorLogWriter(config.logs(), files, config.name());
        executors.put(job.index(), new JobExecutor(job, files, log, services));
    }

    private void close(Job job) throws IOException {
        JobExecutor executor = executors.remove(job.index());
        if (executor != null) {
            executor.close();
        }
        client.close(Script.application(job));
        service.forget(Script.application(job));
        threads.onFiles(filesOf(job)::delete);
    }

    private void pulse() {
        tellDriver(meter.take());
        threads.onMain(PULSE_NANOS, this::pulse);
    }

    private void tellDriver(Message message) {
        Channel channel = Objects.requireNonNull(driver);
        if (message instanceof Message.Reduced) {
            // The last reducer's figures must not arrive after the night's end.
            channel.write(meter.take());
        }
        channel.writeAndFlush(message);
    }

    private JobExecutor executorOf(int job) {
        return Objects.requireNonNull(executors.get(job), "an order for a job that is not open");
    }

    private ExecutorFiles filesOf(Job job) {
        return new ExecutorFiles(Script.application(job), config.host(), config.disks());
    }

    private final class Orders extends SimpleChannelInboundHandler<Message> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Message message) {
            if (Network.isFrom(context.channel(), Message.DRIVER)) {
                threads.onMain(0, () -> obey(message));
            } else {
                context.close();
            }
        }
    }
}
