package io.foreflow.common.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll transport, but a socket that is told not to read does not. Left alone, Netty empties a socket as soon as
 * its peer has closed, which is megabytes for each slow client of a server that closes after its reply.
 */
record PausableEpoll(IoHandler epoll) implements IoHandler {
    static final IoHandlerFactory FACTORY =
            loop -> new PausableEpoll(EpollIoHandler.newFactory().newHandler(loop));

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(epoll.register(handle));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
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
