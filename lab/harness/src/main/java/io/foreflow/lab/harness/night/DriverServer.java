package io.foreflow.lab.harness.night;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.MessageCodec;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.night.JobRun.State;
import io.foreflow.lab.scenario.Job;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The {@link ReplayDriver} on a thread of its own, with its hosts' connections. Safe from any other thread. */
public final class DriverServer implements AutoCloseable {
    private static final long TICK_MILLIS = 5;

    private final EventLoopGroup loop = Network.eventLoops("driver", 1);
    private final Map<Integer, Channel> channels = new HashMap<>();
    private final Script script;
    private final ReplayDriver driver;

    public DriverServer(Script script, Network network, Address listen, History history) {
        this.script = script;
        this.driver = new ReplayDriver(script, this::send, history);
        network.listen(loop, listen, channel -> MessageCodec.addTo(channel.pipeline())
                .addLast(new HostConnection(), CloseOnError.INSTANCE));
        loop.scheduleWithFixedDelay(() -> driver.tick(System.nanoTime()), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    public boolean hasJoined(int host) {
        return ask(() -> driver.isUp(host));
    }

    public void startWarmUp() {
        submit(List.of(script.warmUp()));
    }

    /** Throws {@link LabFailure} if the warm-up job failed. */
    public boolean isWarm() {
        State state = ask(() -> driver.stateOf(script.warmUp()));
        if (state == State.FAILED) {
            throw new LabFailure(
                    "the warm-up job failed before time 0: " + outcome().violations());
        }
        return state == State.DONE;
    }

    /** Now is time 0. */
    public void startNight() {
        submit(script.night());
    }

    public NightOutcome outcome() {
        return ask(driver::outcome);
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private void submit(List<Job> jobs) {
        loop.execute(() -> driver.submit(jobs, System.nanoTime()));
    }

    private <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, loop).join();
    }

    private void send(int host, Message message) {
        Channel channel = channels.get(host);
        if (channel != null) {
            channel.writeAndFlush(message);
        }
    }

    private final class HostConnection extends SimpleChannelInboundHandler<Message> {
        private int host = -1;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Message message) {
            if (context.channel().equals(channels.get(host))) {
                driver.received(host, message, System.nanoTime());
            } else if (host < 0
                    && message instanceof Message.Hello hello
                    && hello.host() >= 0
                    && hello.host() < script.scenario().cluster().hosts()
                    && Network.isFrom(context.channel(), new NodeId(NodeId.Role.AGENT, hello.host()))) {
                host = hello.host();
                channels.put(host, context.channel());
                driver.joined(host, System.nanoTime());
            } else {
                context.close();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (channels.remove(host, context.channel())) {
                driver.left(host);
            }
        }
    }
}
