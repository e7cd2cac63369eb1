package io.foreflow.agent.scheduler.budget;

import java.util.NavigableSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Work that grows with a host's outputs, reducers or loads, cut into steps that do not. Any event may come between two
 * steps, so each goes by how things stand then.
 */
@FunctionalInterface
public interface Chore {
    /** Returns whether more is left. After false it is not called again. */
    boolean step(long nowNanos);

    /** Visits a set that may change meanwhile, in its order. The visitor is also given the time. */
    static <T> Chore over(NavigableSet<T> set, ObjLongConsumer<T> visitor) {
        return new Chore() {
            private @Nullable T last;

            @Override
            public boolean step(long nowNanos) {
                T next = last != null ? set.higher(last) : set.isEmpty() ? null : set.first();
                last = next;
                if (next != null) {
                    visitor.accept(next, nowNanos);
                }
                return next != null;
            }
        };
    }

    /** Goes once round a queue that may change meanwhile. Each turn is to move its head to its tail, or remove it. */
    static Chore round(IntSupplier size, LongConsumer turn) {
        return new Chore() {
            private int turns = Integer.MAX_VALUE;

            @Override
            public boolean step(long nowNanos) {
                turns = Math.min(turns, size.getAsInt()) - 1;
                if (turns >= 0) {
                    turn.accept(nowNanos);
                }
                return turns > 0;
            }
        };
    }

    static Chore once(LongConsumer action) {
        return nowNanos -> {
            action.accept(nowNanos);
            return false;
        };
    }

    /** The same, but it ends early once it is no longer wanted. */
    default Chore asLongAs(BooleanSupplier isWanted) {
        return nowNanos -> isWanted.getAsBoolean() && step(nowNanos);
    }

    default Chore then(Chore next) {
        Chore first = this;
        return new Chore() {
            private boolean isFirstOver;

            @Override
            public boolean step(long nowNanos) {
                isFirstOver = isFirstOver || !first.step(nowNanos);
                return !isFirstOver || next.step(nowNanos);
            }
        };
    }
}
