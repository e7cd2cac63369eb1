package io.foreflow.agent.disks;

import io.foreflow.agent.frameworks.files.DiskRounds;
import io.foreflow.agent.frameworks.files.DiskThreads;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.session.Timers;
import io.foreflow.linux.Inodes;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures all of a host's disks, in every mode. docs/disks.md states the measure. The event loop owns it. */
public final class DiskMonitor {
    static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A disk may be mounted late, or replaced. */
    static final long FIND_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

    /** Says which disks a directory lies on. It may wait for them. */
    public interface Finder {
        Finder LINUX = LinuxDisk::under;

        List<? extends DiskCounters> disksUnder(Path directory) throws IOException;
    }

    private static final class Directory {
        final Path path;
        Path realPath;
        MeasuredDevice device;
        boolean isBeingFound;
        boolean givesErrors;
        boolean isBeingCounted;
        Inodes inodes = Inodes.UNKNOWN;

        Directory(Path path, MeasuredDevice device) {
            this.path = path;
            this.realPath = path;
            this.device = device;
        }
    }

    private record Found(List<? extends DiskCounters> disks, boolean givesErrors) {}

    private final Timers timers;
    private final Executor threads;

    /** For what is done for every disk, and can wait for a moment. */
    private final Executor rounds;

    private final long seekBytes;
    private final int shuffleDirectories;
    private final Map<DiskCounters, PhysicalDisk> disks = new HashMap<>();
    private final Map<List<DiskCounters>, MeasuredDevice> devices = new LinkedHashMap<>();
    private final DiskFaults faults = new DiskFaults();
    private List<Directory> directories;
    private volatile List<DiskHealth> health;
    private Set<Path> avoided = Set.of();
    private boolean mayAnySeek = true;
    private Runnable afterLook = () -> {};

    /** @param seekBytes what a sound spinning disk moves in the time of a seek. Only the lab scales it */
    public DiskMonitor(List<Path> shuffles, List<Path> tables, long seekBytes, Timers timers) {
        this(shuffles, tables, seekBytes, timers, DiskThreads.poolOf("probe"), DiskRounds.OF_THIS_PROCESS::once);
    }

    DiskMonitor(List<Path> shuffles, List<Path> tables, long seekBytes, Timers timers, Executor threads) {
        this(shuffles, tables, seekBytes, timers, threads, threads);
    }

    private DiskMonitor(
            List<Path> shuffles, List<Path> tables, long seekBytes, Timers timers, Executor threads, Executor rounds) {
        this.rounds = rounds;
        this.timers = timers;
        this.threads = threads;
        this.seekBytes = seekBytes;
        shuffleDirectories = shuffles.size();
        directories = Stream.concat(shuffles.stream(), tables.stream())
                .map(this::directoryAt)
                .toList();
        health = describe();
    }

    public void start(Finder finder) {
        directories.forEach(directory -> find(directory, finder, threads));
        timers.every(FIND_NANOS, () -> directories.forEach(directory -> find(directory, finder, rounds)));
        timers.every(LOOK_NANOS, this::look);
    }

    /**
     * A running DataNode can be given other disks. {@code tables} may wait for a disk, and is empty while the settings cannot be
     * read.
     */
    public void follow(Supplier<List<Path>> tables) {
        timers.after(
                FIND_NANOS,
                () -> threads.execute(() -> {
                    try {
                        List<Path> paths = tables.get();
                        timers.execute(() -> replaceTables(paths));
                    } finally {
                        timers.execute(() -> follow(tables));
                    }
                }));
    }

    /** The cost of whatever lies on exactly these disks. They are measured from now on. */
    public DiskCost costOf(List<? extends DiskCounters> physical) {
        return deviceOf(physical).cost;
    }

    /** The cost of the shuffle directory with this number. */
    public DiskCost costOf(int disk) {
        return directories.get(disk).device.cost;
    }

    /** Whether any of these disks rotates, by Linux's word or by what its reads cost. They are measured from now on. */
    public boolean seeks(List<? extends DiskCounters> physical) {
        return deviceOf(physical).seeks();
    }

    /** False only if the disks under all directories are known, and none of them {@linkplain #seeks seeks}. */
    public boolean mayAnySeek() {
        return mayAnySeek;
    }

    /** Whether the settings name any directory of a DataNode's. */
    public boolean knowsTables() {
        return directories.size() > shuffleDirectories;
    }

    /** One for each shuffle directory by its number, and then one for each device that has only tables. Safe from any thread. */
    public List<DiskHealth> health() {
        return health;
    }

    /** One for each of the DataNode's data directories. */
    public List<DiskHealth> healthOfTables() {
        return directories.stream()
                .skip(shuffleDirectories)
                .map(directory -> directory.device.health(directory.path.toString(), true))
                .toList();
    }

    /** One for each shuffle directory. */
    public List<DiskHealth> healthOfShuffles() {
        return health.subList(0, shuffleDirectories);
    }

    /** Where one of the directories lay when its disks were last looked for, with no symbolic link on the way. */
    public String realPathOf(DiskHealth disk) {
        return directories.stream()
                .filter(directory -> directory.path.toString().equals(disk.path()))
                .map(directory -> directory.realPath.toString())
                .findFirst()
                .orElse(disk.path());
    }

    /** The last count of the inodes under one of the directories. Each call has them counted again, for the next. */
    public Inodes inodesOf(DiskHealth disk) {
        Directory directory = directories.stream()
                .filter(each -> each.path.toString().equals(disk.path()))
                .findFirst()
                .orElseThrow();
        if (!directory.isBeingCounted) {
            directory.isBeingCounted = true;
            threads.execute(() -> {
                Inodes inodes = Inodes.under(directory.path);
                timers.execute(() -> {
                    directory.isBeingCounted = false;
                    directory.inodes = inodes;
                });
            });
        }
        return directory.inodes;
    }

    /** Those of shuffles, and then the DataNode's. */
    public List<Path> directories() {
        return directories.stream().map(directory -> directory.path).distinct().toList();
    }

    /** All that share a device with what an operator has named: a directory, a path above one, or a device such as {@code sdc}. */
    public List<Path> directoriesOn(String disk) {
        Path path = Path.of(disk).normalize();
        // Another disk may be mounted inside that directory.
        boolean isDirectory = directories().contains(path);
        List<MeasuredDevice> named = directories.stream()
                .filter(directory -> !isDirectory || directory.path.equals(path))
                .filter(directory -> directory.path.startsWith(path)
                        || directory.realPath.startsWith(path)
                        || directory.device.hasDisk(disk.replaceFirst("^/dev/(mapper/)?", "")))
                .map(directory -> directory.device)
                .toList();
        return directories.stream()
                .filter(directory -> named.contains(directory.device))
                .map(directory -> directory.path)
                .distinct()
                .toList();
    }

    /** From now on, the devices under exactly these directories are those that an operator wants avoided. */
    public void avoid(Set<Path> chosen) {
        avoided = chosen;
        health = describe();
    }

    /** Runs this whenever the figures are fresh, four times a second. */
    public void afterEachLook(Runnable task) {
        afterLook = task;
    }

    /** Names the disks that are slow, hung or dead. Safe from any thread. */
    public Optional<String> problem() {
        return health.stream()
                .filter(disk -> disk.state().isFault())
                .map(DiskHealth::describe)
                .reduce((one, other) -> one + "; " + other);
    }

    public DiskFaults faults() {
        return faults;
    }

    private MeasuredDevice deviceOf(List<? extends DiskCounters> physical) {
        return devices.computeIfAbsent(
                List.copyOf(physical),
                all -> new MeasuredDevice(all.stream().map(this::diskOf).toList(), seekBytes));
    }

    private PhysicalDisk diskOf(DiskCounters counters) {
        return disks.computeIfAbsent(counters, absent -> new PhysicalDisk(counters, seekBytes, timers, threads));
    }

    private Directory directoryAt(Path path) {
        return new Directory(path.toAbsolutePath().normalize(), new MeasuredDevice(List.of(), seekBytes));
    }

    private void replaceTables(List<Path> paths) {
        if (!paths.isEmpty()) {
            List<Directory> earlier = directories.subList(shuffleDirectories, directories.size());
            Stream<Directory> tables = paths.stream().map(this::directoryAt).map(fresh -> earlier.stream()
                    .filter(known -> known.path.equals(fresh.path))
                    .findFirst()
                    .orElse(fresh));
            directories = Stream.concat(directories.stream().limit(shuffleDirectories), tables)
                    .toList();
            earlier.forEach(directory -> forgetIfUnused(directory.device));
        }
    }

    /** A directory that cannot be reached keeps its last device, which is then the one to name. */
    private void find(Directory directory, Finder finder, Executor offLoop) {
        if (directory.isBeingFound) {
            return;
        }
        directory.isBeingFound = true;
        offLoop.execute(() -> {
            Found found = disksUnder(directory.path, finder);
            Optional<Path> realPath = realPathOf(directory.path);
            timers.execute(() -> {
                directory.isBeingFound = false;
                directory.givesErrors = found.givesErrors;
                directory.realPath = realPath.orElse(directory.realPath);
                if (!found.disks.isEmpty() && directories.contains(directory)) {
                    MeasuredDevice old = directory.device;
                    directory.device = deviceOf(found.disks);
                    forgetIfUnused(old);
                }
            });
        });
    }

    /** A disk that has been replaced or taken out is no longer measured, or it would be named as dead for good. */
    private void forgetIfUnused(MeasuredDevice old) {
        if (directories.stream().noneMatch(other -> other.device == old)
                && devices.values().remove(old)) {
            disks.keySet()
                    .retainAll(devices.keySet().stream().flatMap(List::stream).toList());
        }
    }

    private static Found disksUnder(Path directory, Finder finder) {
        try {
            return new Found(finder.disksUnder(directory), hasShutDown(directory));
        } catch (IOException e) {
            LOG.trace("No disk is known under {}", directory, e);
            // A directory that is missing or forbidden has a subclass. An error of the file system has none.
            return new Found(
                    List.of(),
                    e.getClass() == FileSystemException.class
                            && directory.toString().equals(((FileSystemException) e).getFile())
                            && !liesUnderAFile(directory));
        }
    }

    /** An ext4 that has shut down still describes and lists a directory, but gives an I/O error for any attribute of it. */
    private static boolean hasShutDown(Path directory) {
        try {
            Files.getFileAttributeView(directory, UserDefinedFileAttributeView.class)
                    .size("foreflow");
            return false;
        } catch (IOException usuallyAbsent) {
            return String.valueOf(usuallyAbsent.getMessage()).endsWith("Input/output error");
        }
    }

    private static boolean liesUnderAFile(Path directory) {
        return Stream.iterate(directory, Objects::nonNull, Path::getParent).anyMatch(Files::isRegularFile);
    }

    private static Optional<Path> realPathOf(Path directory) {
        try {
            return Optional.of(directory.toRealPath());
        } catch (IOException away) {
            return Optional.empty();
        }
    }

    private void look() {
        disks.values().forEach(PhysicalDisk::look);
        double[] rates = disks.values().stream()
                .mapToDouble(PhysicalDisk::usualRate)
                .filter(rate -> rate > 0)
                .sorted()
                .toArray();
        disks.values().forEach(disk -> disk.compareWith(rates.length == 0 ? 0 : rates[rates.length / 2]));
        for (MeasuredDevice device : devices.values()) {
            device.learn();
            device.probeIfDue(directories.stream()
                    .filter(directory -> directory.device == device)
                    .map(directory -> directory.path)
                    .toList());
        }
        double[] costs = devices.values().stream()
                .filter(MeasuredDevice::isComparable)
                .mapToDouble(MeasuredDevice::fileSeconds)
                .sorted()
                .toArray();
        devices.values().forEach(device -> device.compareWith(costs.length == 0 ? 0 : costs[(costs.length - 1) / 2]));
        health = describe();
        mayAnySeek =
                health.stream().anyMatch(disk -> disk.seeks() || disk.device().isEmpty());
        faults.take(health, timers.nanoTime());
        afterLook.run();
    }

    private List<DiskHealth> describe() {
        directories.forEach(directory -> directory.device.isAvoided = directory.device.givesErrors = false);
        directories.forEach(directory -> directory.device.givesErrors |= directory.givesErrors);
        directories.forEach(directory -> directory.device.isAvoided |= avoided.contains(directory.path));
        List<DiskHealth> all = new ArrayList<>();
        Set<MeasuredDevice> described = new HashSet<>();
        for (Directory directory : directories) {
            if (described.add(directory.device) || all.size() < shuffleDirectories) {
                all.add(directory.device.health(directory.path.toString(), all.size() >= shuffleDirectories));
            }
        }
        devices.values().stream().filter(described::add).forEach(unnamed -> all.add(unnamed.health("", true)));
        return List.copyOf(all);
    }
}
