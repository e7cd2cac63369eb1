package io.foreflow.controller.ledger;

import io.foreflow.common.plan.Reports;
import io.foreflow.wire.StoredReducers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Writes out every transfer that books and reducers stand for. Only histories need that. */
public final class Product {
    private record Partition(long shuffle, int number) {}

    private Product() {}

    /** Each book, with a pair of a sequence number and a host for every destination that the ledger knows. */
    public static List<Map<String, Object>> describe(
            Map<Integer, Book> books, List<Supplier<StoredReducers>> reducers) {
        Map<Partition, Set<Integer>> readers = new HashMap<>();
        reducers.stream().map(Supplier::get).forEach(batch -> {
            for (int i = 0; i < batch.getShuffleCount(); i++) {
                readers.computeIfAbsent(
                                new Partition(batch.getShuffle(i), batch.getPartition(i)), key -> new TreeSet<>())
                        .add(batch.getHost(i));
            }
        });
        List<Map<String, Object>> described = new ArrayList<>();
        books.forEach((host, book) -> {
            List<List<Long>> destinations = new ArrayList<>();
            book.transfers().forEach((sequence, shuffle, partition, stated) -> {
                Set<Integer> hosts = stated == Reports.UNBOUND
                        ? readers.getOrDefault(new Partition(shuffle, partition), Set.of())
                        : Set.of(stated);
                hosts.forEach(destination -> destinations.add(List.of(sequence, (long) destination)));
            });
            Map<String, Object> fields = new TreeMap<>(book.describe(host));
            fields.put("destinations", destinations);
            described.add(fields);
        });
        return described;
    }
}
