package io.foreflow.agent.frameworks.files;

import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

class InotifyTest implements Inotify.Subscriber {
    private final Set<String> heard = ConcurrentHashMap.newKeySet();

    @Override
    public boolean changed(String name, boolean exists) {
        return heard.add(name);
    }

    @Override
    public void eventsLost() {}

    @Override
    public void watchEnded() {
        heard.add("the watch's end");
    }

    /** It is repeated because the subscriber and the thread that reads events may get the lock in either order. */
    @RepeatedTest(5)
    void aDirectoryThatIsMadeAgainDuringASubscriptionDoesNotGoSilent(@TempDir Path top) throws Exception {
        Path directory = Files.createDirectory(top.resolve("watched"));
        try (Inotify inotify = new Inotify()) {
            FutureTask<Runnable> subscription = new FutureTask<>(() -> inotify.subscribe(directory, 0, this));
            Thread subscriber = new Thread(subscription);
            synchronized (inotify) {
                subscriber.start();
                await().until(() -> subscriber.getState() == Thread.State.BLOCKED);
                Files.delete(directory);
                Files.createDirectory(directory);
                await().until(InotifyTest::anEventWaitsToBeDispatched);
            }
            subscription.get();
            Files.createFile(directory.resolve("file"));

            await().until(() -> !heard.isEmpty());
        }
    }

    private static boolean anEventWaitsToBeDispatched() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread ->
                        thread.getName().startsWith("file-events") && thread.getState() == Thread.State.BLOCKED);
    }
}
