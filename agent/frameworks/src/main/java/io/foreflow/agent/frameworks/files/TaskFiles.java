package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files that running tasks are writing on one disk. A map makes and deletes hundreds in a second, so they are known
 * by their names alone, and one whose deletion was not heard stays until it is looked at. Safe from any thread.
 */
public final class TaskFiles {
    /** Enough for 160 maps of 200 files each. More are not followed. */
    private static final int FILES_MAX = 32_768;

    /** Of each kind, which is about 80 MB in all. */
    private static final int HOST_FILES_MAX = 131_072;

    private static final int FINISHED_MAX = 256;

    private final Map<Path, Long> begunNanosByScratch = new ConcurrentHashMap<>();
    private final Set<Path> outputs = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Path> finished = new ArrayBlockingQueue<>(FINISHED_MAX);

    private final int filesMax;

    /** What is to run at how many scratch files. Guarded by this. */
    private final Map<Runnable, Integer> awaiting = new HashMap<>();

    /** The fewest of those. */
    private volatile int awaitedFiles = Integer.MAX_VALUE;

    /** @param disks how many the host has */
    public TaskFiles(int disks) {
        filesMax = Math.min(FILES_MAX, HOST_FILES_MAX / disks);
    }

    /** A file that its task will read back and delete. Returns whether there was room for it. */
    public boolean scratchBegun(Path path, long nowNanos) {
        boolean fits = begunNanosByScratch.size() < filesMax;
        if (fits) {
            begunNanosByScratch.putIfAbsent(path, nowNanos);
        }
        if (begunNanosByScratch.size() >= awaitedFiles) {
            runThoseThatAreDue();
        }
        return fits;
    }

    /** Runs the task once, as soon as there are so many scratch files. It must not block. */
    public synchronized void atScratchFiles(int files, Runnable task) {
        awaiting.put(task, files);
        // Before it counts, so that a file which comes meanwhile is noticed.
        awaitedFiles = Math.min(awaitedFiles, files);
        runThoseThatAreDue();
    }

    private synchronized void runThoseThatAreDue() {
        int files = begunNanosByScratch.size();
        List<Runnable> due = awaiting.entrySet().stream()
                .filter(task -> task.getValue() <= files)
                .map(Map.Entry::getKey)
                .toList();
        due.forEach(awaiting::remove);
        awaitedFiles = awaiting.values().stream().reduce(Integer.MAX_VALUE, Math::min);
        due.forEach(Runnable::run);
    }

    /** A map's output, under a temporary name. Returns whether there was room for it. */
    public boolean outputBegun(Path path) {
        boolean fits = outputs.size() < filesMax;
        if (fits) {
            outputs.add(path);
        }
        return fits;
    }

    /** A map's output, under the name that it keeps. */
    public void outputFinished(Path path) {
        while (!finished.offer(path)) {
            finished.poll();
        }
    }

    public void gone(Path path) {
        if (begunNanosByScratch.remove(path) == null) {
            outputs.remove(path);
        }
    }

    /** How large a file is now, or 0 if it has gone. It may wait for the disk. */
    public long sizeBytes(Path path) {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                    .size();
        } catch (IOException e) {
            gone(path);
            return 0;
        }
    }

    /** A view, which changes as it is read. */
    public Set<Path> scratch() {
        return Collections.unmodifiableSet(begunNanosByScratch.keySet());
    }

    /** How long ago a scratch file was begun, or 0 if it has gone. */
    public long ageNanos(Path path, long nowNanos) {
        return Math.max(0, nowNanos - begunNanosByScratch.getOrDefault(path, nowNanos));
    }

    /** A view of those that are unfinished, which changes as it is read. */
    public Set<Path> outputs() {
        return Collections.unmodifiableSet(outputs);
    }

    /** The newest of the outputs that have been finished since the last call, oldest first. */
    public List<Path> takeFinished() {
        List<Path> taken = new ArrayList<>();
        finished.drainTo(taken);
        return taken;
    }
}
