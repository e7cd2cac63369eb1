package io.foreflow.common.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SleepingLoopTest {
    private final AtomicInteger tasksRun = new AtomicInteger();

    @Test
    void tasksThatKeepComingDoNotStarveATimer() throws Exception {
        EventLoopGroup loops = new CrowdedLoops("test", 1);
        EventLoop loop = loops.next();
        try {
            int before = loop.submit(() -> {
                        work(loop);
                        return loop.schedule(tasksRun::get, 1, TimeUnit.NANOSECONDS);
                    })
                    .get()
                    .get();
            assertThat(before).isLessThan(20);
        } finally {
            Network.stop(loops);
        }
    }

    private void work(EventLoop loop) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        if (tasksRun.incrementAndGet() < 50) {
            loop.execute(() -> work(loop));
        }
    }
}
