package io.foreflow.lab.emulator.forwarder;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Netty's epoll transport, but a socket that is told not to read does not. Left alone, Netty empties a socket as soon as
 * its peer has closed, which is megabytes for each slow client of a server that closes after its reply.
 *
 * <p>A socket also hears only its own events. Netty finds an event's socket by its descriptor's number, which may have been
 * closed and given to a new connection since the batch of events was collected.
 */
final class PausableEpoll implements IoHandler {
    private static final IoHandlerFactory FACTORY =
            loop -> new PausableEpoll(EpollIoHandler.newFactory().newHandler(loop));

    private final IoHandler epoll;
    private long batch;

    private PausableEpoll(IoHandler epoll) {
        this.epoll = epoll;
    }

    /** One daemon thread. */
    static EventLoop loop(String name) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), FACTORY).next();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(epoll.register(new Handle((EpollIoHandle) handle)));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        batch++;
        return epoll.run(context);
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return epoll.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    private final class Handle implements EpollIoHandle {
        private final EpollIoHandle socket;
        /** Its events were collected before this socket was registered. */
        private final long earlierBatch = batch;

        Handle(EpollIoHandle socket) {
            this.socket = socket;
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            if (batch != earlierBatch) {
                socket.handle(registration, event);
            }
        }

        @Override
        public FileDescriptor fd() {
            return socket.fd();
        }

        @Override
        public void registered() {
            socket.registered();
        }

        @Override
        public void unregistered() {
            socket.unregistered();
        }

        @Override
        public void close() throws Exception {
            socket.close();
        }
    }

    private record Registration(IoRegistration socket) implements IoRegistration {
        /** Linux always reports a hang-up, so a socket that neither reads nor writes asks to hear of it only once. */
        @Override
        public long submit(IoOps ops) {
            EpollIoOps wanted = (EpollIoOps) ops;
            boolean busy = wanted.contains(EpollIoOps.EPOLLIN) || wanted.contains(EpollIoOps.EPOLLOUT);
            return socket.submit(busy ? wanted.without(EpollIoOps.EPOLLRDHUP) : EpollIoOps.EPOLLET);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return socket.attachment();
        }

        @Override
        public boolean isValid() {
            return socket.isValid();
        }

        @Override
        public boolean cancel() {
            return socket.cancel();
        }
    }
}
