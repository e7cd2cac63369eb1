package io.foreflow.hook.hadoop.linked;

import io.foreflow.hook.gate.Connection;
import io.foreflow.hook.netty.linked.JdkSockets;
import io.foreflow.hook.netty.linked.TrafficClass;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jboss.netty.channel.Channel;
import org.jboss.netty.channel.socket.nio.NioSocketChannel;
import org.jspecify.annotations.Nullable;

/** A connection of a server that is built on Netty 3. */
final class Netty3Connection implements Connection {
    private final NioSocketChannel channel;
    private final ScheduledExecutorService timer;
    private final TrafficClass option = new TrafficClass();
    private final TrafficClass ipv4Option = new TrafficClass();
    private volatile @Nullable Object jdkSocket;

    Netty3Connection(Channel channel, ScheduledExecutorService timer) {
        this.channel = (NioSocketChannel) channel;
        this.timer = timer;
    }

    @Override
    public InetSocketAddress server() {
        return channel.getLocalAddress();
    }

    @Override
    public InetSocketAddress client() {
        return channel.getRemoteAddress();
    }

    @Override
    public void execute(Runnable task) {
        channel.getWorker().executeInIoThread(task, true);
    }

    @Override
    public Future<?> schedule(Runnable task, long delayNanos) {
        return timer.schedule(() -> execute(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void mark(int dscp) throws ReflectiveOperationException {
        if (channel.isOpen()) {
            int ipv4Value = ipv4Option.valueFor(dscp, () -> JdkSockets.ipv4Tos(jdkSocket()));
            channel.getConfig().setTrafficClass(option.valueFor(dscp, channel.getConfig()::getTrafficClass));
            JdkSockets.setIpv4Tos(jdkSocket(), ipv4Value);
        }
    }

    private Object jdkSocket() throws ReflectiveOperationException {
        Object socket = jdkSocket;
        if (socket == null) {
            Field field = NioSocketChannel.class.getSuperclass().getDeclaredField("channel");
            field.setAccessible(true);
            socket = field.get(channel);
            jdkSocket = socket;
        }
        return socket;
    }
}
