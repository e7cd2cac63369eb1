package io.foreflow.hook.door;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Shares the door's places for hooks among users, so that those who came first cannot keep another out. */
final class Places<T> {
    static final int PER_USER_MAX = 128;
    static final int ALL_MAX = 512;

    private final Map<Integer, Deque<T>> byUser = new HashMap<>();

    /** Returns whether the user may add one. If all are taken, the user who has most may have to give up its newest. */
    boolean makeRoom(int uid, Consumer<T> evict) {
        Deque<T> own = byUser.get(uid);
        int taken = own == null ? 0 : own.size();
        if (taken >= PER_USER_MAX) {
            return false;
        } else if (byUser.values().stream().mapToInt(Deque::size).sum() < ALL_MAX) {
            return true;
        }
        Deque<T> most = Collections.max(byUser.values(), Comparator.comparingInt(Deque::size));
        if (most.size() <= taken + 1) {
            return false;
        }
        evict.accept(most.removeLast());
        return true;
    }

    void add(int uid, T hook) {
        byUser.computeIfAbsent(uid, unused -> new ArrayDeque<>()).add(hook);
    }

    void removeIf(Predicate<T> isOver) {
        byUser.values().forEach(own -> own.removeIf(isOver));
        byUser.values().removeIf(Deque::isEmpty);
    }

    void forEach(Consumer<T> action) {
        byUser.values().forEach(own -> own.forEach(action));
    }
}
