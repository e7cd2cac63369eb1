package io.foreflow.common.model;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Hadoop's table of racks, the file that {@code net.topology.table.file.name} names. Each line has a host's name or
 * address and then its rack, and a host often has a line for both.
 */
public final class RackTable {
    private record Entry(String name, String rack) {}

    private final Map<String, Entry> byAddress = new LinkedHashMap<>();

    /** @param addresses gives a name's address, if it has one */
    public RackTable(Path file, Function<String, Optional<String>> addresses) {
        List<String> lines;
        try {
            lines = Files.readString(file).replaceFirst("^\uFEFF", "").lines().toList();
        } catch (IOException e) {
            throw BadInputException.ofFile(file.toString(), e);
        }
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                add(line.split("\\s+", -1), addresses, file + ":" + (i + 1) + ": ");
            }
        }
        if (byAddress.isEmpty()) {
            throw new BadInputException(file + " lists no host");
        }
    }

    /**
     * Brings a list of hosts up to date. Each keeps its number and each rack its own. New hosts come last, and those that
     * the table does not have are retired.
     */
    public List<Topology.Host> applyTo(List<Topology.Host> before) {
        Map<String, String> addressesByName = new HashMap<>();
        byAddress.forEach((address, entry) -> addressesByName.put(entry.name().toLowerCase(Locale.ROOT), address));
        Map<String, Entry> unlisted = new LinkedHashMap<>(byAddress);
        List<String> racks = new ArrayList<>(Collections.nCopies(
                before.stream().mapToInt(Topology.Host::rack).max().orElse(-1) + 1, ""));
        List<Topology.Host> after = new ArrayList<>();
        for (Topology.Host host : before) {
            String address = addressesByName.getOrDefault(
                    host.name().toLowerCase(Locale.ROOT), host.retired() ? "" : host.address());
            Entry entry = unlisted.remove(address);
            if (entry == null) {
                after.add(new Topology.Host(host.name(), host.address(), host.rack(), true));
                continue;
            }
            if (!racks.contains(entry.rack()) && racks.get(host.rack()).isEmpty()) {
                racks.set(host.rack(), entry.rack());
            }
            after.add(new Topology.Host(host.name(), address, numberOf(entry.rack(), racks)));
        }
        unlisted.forEach(
                (address, entry) -> after.add(new Topology.Host(entry.name(), address, numberOf(entry.rack(), racks))));
        return after;
    }

    private void add(String[] columns, Function<String, Optional<String>> addresses, String where) {
        if (columns.length != 2) {
            throw new BadInputException(where + "expected a host and its rack, such as 'worker7 /rack1'");
        }
        Entry entry = new Entry(columns[0], columns[1]);
        String address = addresses
                .apply(entry.name())
                .orElseThrow(() -> new BadInputException(where + entry.name() + " does not resolve on this machine"));
        Entry twin = byAddress.putIfAbsent(address, entry);
        if (twin != null && !twin.rack().equals(entry.rack())) {
            throw new BadInputException(where + entry.name() + " is " + twin.name() + ", which is in " + twin.rack());
        } else if (twin != null && twin.name().equals(address)) {
            byAddress.put(address, entry);
        }
    }

    private static int numberOf(String rack, List<String> racks) {
        if (!racks.contains(rack)) {
            racks.add(rack);
        }
        return racks.indexOf(rack);
    }
}
