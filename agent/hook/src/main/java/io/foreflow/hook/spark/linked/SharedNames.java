package io.foreflow.hook.spark.linked;

import io.foreflow.hook.gate.Book;
import java.io.File;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a file's name once, however many held requests have blocks in it, and within the hook's budget. Any thread may use it. */
final class SharedNames {
    private static final int ENTRY_BYTES = 144;

    private static final class Name {
        final File file;
        int users;

        Name(File file) {
            this.file = file;
        }
    }

    private final Book book;
    private final ConcurrentHashMap<File, Name> names = new ConcurrentHashMap<>();

    SharedNames(Book book) {
        this.book = book;
    }

    boolean hasRoom() {
        return book.hasRoom();
    }

    File take(File file) {
        return names.compute(file, (unused, known) -> {
                    Name name = known == null ? new Name(file) : known;
                    if (name.users++ == 0) {
                        book.charge(heapBytes(file));
                    }
                    return name;
                })
                .file;
    }

    void giveBack(File file) {
        if (names.computeIfPresent(file, (unused, name) -> --name.users == 0 ? null : name) == null) {
            book.refund(heapBytes(file));
        }
    }

    private static long heapBytes(File file) {
        return ENTRY_BYTES + (long) Character.BYTES * file.getPath().length();
    }
}
