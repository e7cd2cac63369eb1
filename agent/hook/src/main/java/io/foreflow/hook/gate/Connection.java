package io.foreflow.hook.gate;

import java.net.InetSocketAddress;
import java.util.concurrent.Future;

/** What a {@link Gate} needs of one of a server's connections, whatever its framework and its Netty. */
public interface Connection {
    InetSocketAddress server();

    InetSocketAddress client();

    /** Runs a task on the connection's thread. Any thread may ask. */
    void execute(Runnable task);

    Future<?> schedule(Runnable task, long delayNanos);

    /** Only a mark of 0 is ever set from another thread than the connection's. */
    void mark(int dscp) throws Exception;
}
