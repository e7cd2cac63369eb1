package io.foreflow.hook.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.hadoop.Replies;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** Writes one reply as Hadoop's server does: each map that ends makes it write another, perhaps before that write returns. */
final class ToyShuffleHandler {
    final List<Replies.Write> written = new ArrayList<>();
    final List<Replies.Write> gone = new ArrayList<>();
    int discards;
    int earlyBytes;
    Executor reader = Runnable::run;

    private final Replies replies;
    private final Random random;
    private final Queue<Runnable> inSocket = new ArrayDeque<>();
    private int unwritten;
    private int unfinished;

    ToyShuffleHandler(Book book, Connection connection, Random random) {
        replies = new Replies(book, connection, () -> 1, 0, path -> new ScheduledThreadPoolExecutor(0) {
            @Override
            public void execute(Runnable read) {
                reader.execute(read);
            }
        });
        this.random = random;
    }

    void answer(int maps) {
        unwritten = maps;
        unfinished = maps;
        replies.requested("/mapOutput?map=" + "m,".repeat(maps - 1) + "m&reduce=0", null);
        replies.accepted();
        for (int open = random.nextInt(3); open >= 0; open--) {
            writeMap();
        }
    }

    void reportError() {
        Header report = new Header();
        written.add(report);
        replies.writtenBesideMaps(report);
    }

    void finishAWrite() {
        if (!inSocket.isEmpty()) {
            inSocket.remove().run();
        }
    }

    void finishAll() {
        while (!inSocket.isEmpty()) {
            finishAWrite();
        }
    }

    boolean isDone() {
        return unfinished == 0;
    }

    void close() {
        replies.closed();
    }

    private void writeMap() {
        if (unwritten > 0) {
            unwritten--;
            Header header = new Header();
            write(header, header::send);
            Body body = new Body();
            write(body, () -> body.send(null));
        }
    }

    private void write(Replies.Write write, Runnable straightOn) {
        written.add(write);
        if (replies.expectsMaps()) {
            replies.written(write);
        } else {
            straightOn.run();
        }
    }

    private class Part implements Replies.Write {
        @Override
        public void discard() {
            gone.add(this);
            discards++;
        }
    }

    private final class Header extends Part implements Replies.Header {
        @Override
        public void send() {
            gone.add(this);
        }
    }

    private final class Body extends Part implements Replies.Body {
        @Override
        public String path() {
            return "file.out";
        }

        @Override
        public long sizeBytes() {
            return 1000;
        }

        @Override
        public void readStart(ByteBuffer into) {
            into.position(into.limit());
        }

        @Override
        public void sendEarly(byte next) {
            assertThat(written.get(gone.size())).isSameAs(this);
            earlyBytes++;
        }

        @Override
        public void send(Gate.Answer answer) {
            gone.add(this);
            inSocket.add(() -> {
                if (answer != null) {
                    answer.finished(1);
                }
                unfinished--;
                writeMap();
            });
            if (random.nextBoolean()) {
                finishAll();
            }
        }
    }
}
