package io.foreflow.lab.emulator.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PausableEpollTest {
    private final IoEventLoop loop = (IoEventLoop) PausableEpoll.loop("test");
    private final List<Pipe> ready = new ArrayList<>();
    private final AtomicInteger strayEvents = new AtomicInteger();
    private final CompletableFuture<Void> replaced = new CompletableFuture<>();

    @Test
    void anEventOfAClosedDescriptorDoesNotReachTheNextOneWithItsNumber() throws Exception {
        try {
            // Both are ready before the loop looks again, so their events come in one batch.
            loop.submit((Callable<Void>) () -> {
                        for (int i = 0; i < 2; i++) {
                            Pipe pipe = new Pipe(FileDescriptor.pipe(), this::replaceBoth);
                            pipe.ends[1].write(ByteBuffer.allocateDirect(1), 0, 1);
                            ready.add(pipe);
                        }
                        return null;
                    })
                    .get();
            replaced.get();
            loop.schedule(() -> {}, 20, TimeUnit.MILLISECONDS).get();
            assertThat(strayEvents).hasValue(0);
        } finally {
            Network.stop(loop);
        }
    }

    /** The kernel gives out the lowest free numbers, so empty pipes get those of the two that were ready. */
    private void replaceBoth() {
        try {
            ready.forEach(Pipe::close);
            for (int i = 0; i < 2; i++) {
                ready.set(i, new Pipe(FileDescriptor.pipe(), strayEvents::incrementAndGet));
            }
            replaced.complete(null);
        } catch (IOException e) {
            replaced.completeExceptionally(e);
        }
    }

    private final class Pipe implements EpollIoHandle {
        final FileDescriptor[] ends;
        private final Runnable readable;
        private final IoRegistration registration;

        Pipe(FileDescriptor[] ends, Runnable readable) {
            this.ends = ends;
            this.readable = readable;
            registration = loop.register(this).getNow();
            registration.submit(EpollIoOps.EPOLLIN);
        }

        @Override
        public FileDescriptor fd() {
            return ends[0];
        }

        @Override
        public void handle(IoRegistration unused, IoEvent event) {
            readable.run();
        }

        @Override
        public void close() {
            registration.cancel();
            try {
                ends[0].close();
                ends[1].close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
