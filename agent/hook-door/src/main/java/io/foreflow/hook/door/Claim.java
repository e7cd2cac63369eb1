package io.foreflow.hook.door;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.foreflow.hook.protocol.Door;
import io.foreflow.linux.ProcessState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.stream.Stream;

/** The door's directories, made and locked for one agent. */
record Claim(Path door, FileChannel lock, Object lockKey) implements Closeable {
    private static final String LOCK = "lock";

    static Claim on(Path directory) throws IOException {
        Path door = Door.in(directory);
        if (!Files.isDirectory(directory)) {
            Files.setAttribute(Files.createDirectories(directory), "unix:mode", 0755);
        }
        own(door, 0755);
        own(door.resolve(Door.PIPES), 0711);
        own(door.resolve(Door.KNOCKS), 01733);
        FileChannel lock = FileChannel.open(door.resolve(LOCK), CREATE, READ, WRITE);
        try {
            // Whoever can open a file can lock it.
            Files.setAttribute(door.resolve(LOCK), "unix:mode", 0600);
            ByteBuffer holder = ByteBuffer.allocate(Long.BYTES);
            if (!takes(lock)) {
                lock.read(holder, 0);
                if (!ProcessState.isZombie(holder.getLong(0))) {
                    throw new IOException("another agent is using " + directory);
                }
                lock.close();
                Files.delete(door.resolve(LOCK));
                return on(directory);
            }
            lock.write(holder.putLong(0, ProcessHandle.current().pid()), 0);
            // Most of these were left by processes that have ended. A hook that is alive knocks again.
            sweep(door.resolve(Door.PIPES));
            sweep(door.resolve(Door.KNOCKS));
            return new Claim(door, lock, keyOfLock(door));
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    /** False once it is closed, or someone has deleted or replaced a part of the door. */
    boolean holds() {
        try {
            return lock.isOpen()
                    && keyOfLock(door).equals(lockKey)
                    && Files.isDirectory(door.resolve(Door.PIPES))
                    && Files.isDirectory(door.resolve(Door.KNOCKS));
        } catch (IOException gone) {
            return false;
        }
    }

    private static void own(Path directory, int mode) throws IOException {
        Files.createDirectories(directory);
        if (Files.isSymbolicLink(directory)
                || !Files.getOwner(directory).equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(directory + " is not a directory of the agent's user. Delete it");
        }
        Files.setAttribute(directory, "unix:mode", mode);
    }

    private static boolean takes(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException takenInThisProcess) {
            return false;
        }
    }

    private static Object keyOfLock(Path door) throws IOException {
        return Files.readAttributes(door.resolve(LOCK), BasicFileAttributes.class)
                .fileKey();
    }

    private static void sweep(Path part) throws IOException {
        try (Stream<Path> entries = Files.list(part)) {
            // What cannot be deleted is some user's rubbish, and is never taken for a knock.
            entries.forEach(entry -> entry.toFile().delete());
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
