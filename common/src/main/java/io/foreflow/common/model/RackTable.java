package io.foreflow.common.model;

import io.foreflow.common.BadInputException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Hadoop's table of racks, the file that {@code net.topology.table.file.name} names. Each line has a host's name or
 * address and then its rack, and a host often has a line for both.
 */
public final class RackTable {
    private record Entry(String name, String rack, String where) {}

    /** That a rack of the table is the one that had this number. */
    private record Binding(String rack, int number) {}

    private final Map<String, Entry> byAddress = new LinkedHashMap<>();
    private final Map<String, String> addressesByName = new HashMap<>();
    private final Function<String, Optional<String>> addresses;

    /** @param addresses gives a name's address, if it has one */
    public RackTable(Path file, Function<String, Optional<String>> addresses) {
        this.addresses = addresses;
        List<String> lines;
        try {
            lines = linesOf(file);
        } catch (IOException e) {
            throw BadInputException.ofFile(file.toString(), e);
        }
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                add(line.split("\\s+", -1), file + ":" + (i + 1) + ": ");
            }
        }
        if (byAddress.isEmpty()) {
            throw new BadInputException(file + " lists no host");
        }
        List<Entry> local = byAddress.entrySet().stream()
                .filter(entry -> Topology.isLoopback(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        if (!local.isEmpty() && local.size() < byAddress.size()) {
            throw new BadInputException(
                    local.get(0).where() + local.get(0).name()
                            + " is a loopback address on this machine, where other hosts cannot reach it. Give it its real address in /etc/hosts, or run this command on another machine");
        }
    }

    /**
     * Brings a list of hosts up to date. Each keeps its number and each rack its own. New hosts come last, and those that
     * the table does not have are retired.
     */
    public List<Topology.Host> applyTo(List<Topology.Host> before) {
        Map<String, Entry> unlisted = new LinkedHashMap<>(byAddress);
        Map<Integer, String> found = new TreeMap<>();
        // The surest matches take their entries first.
        match(before, host -> host.retired() ? Optional.empty() : byName(host), unlisted, found);
        match(before, host -> host.retired() ? Optional.empty() : byOtherName(host), unlisted, found);
        List<String> racks = bindRacks(before, found);
        match(before, this::byName, unlisted, found);
        List<Topology.Host> after = new ArrayList<>();
        for (int number = 0; number < before.size(); number++) {
            Topology.Host host = before.get(number);
            String address = found.get(number);
            if (address == null) {
                after.add(new Topology.Host(host.name(), host.address(), host.rack(), true));
                continue;
            }
            String rack = rackAt(address);
            // A rack whose hosts all come back from retirement has its old number again.
            if (!racks.contains(rack) && racks.get(host.rack()).isEmpty() && host.retired()) {
                racks.set(host.rack(), rack);
            }
            after.add(new Topology.Host(host.name(), address, numberOf(rack, racks)));
        }
        unlisted.forEach(
                (address, entry) -> after.add(new Topology.Host(entry.name(), address, numberOf(entry.rack(), racks))));
        return after;
    }

    private static void match(
            List<Topology.Host> hosts,
            Function<Topology.Host, Optional<String>> way,
            Map<String, Entry> unlisted,
            Map<Integer, String> found) {
        for (int number = 0; number < hosts.size(); number++) {
            Optional<String> address = found.containsKey(number) ? Optional.empty() : way.apply(hosts.get(number));
            if (address.isPresent() && unlisted.remove(address.get()) != null) {
                found.put(number, address.get());
            }
        }
    }

    private Optional<String> byName(Topology.Host host) {
        return Optional.ofNullable(addressesByName.get(host.name().toLowerCase(Locale.ROOT)));
    }

    /** An address may have passed to another machine, so it counts only if the table gives it no different name. */
    private Optional<String> byOtherName(Topology.Host host) {
        Entry there = byAddress.get(host.address());
        if (there != null
                && (NetUtil.createByteArrayFromIpAddressString(there.name()) != null
                        || isShortFor(host.name(), there.name())
                        || isShortFor(there.name(), host.name()))) {
            return Optional.of(host.address());
        }
        return addresses.apply(host.name());
    }

    static List<String> linesOf(Path file) throws IOException {
        return Files.readString(file).replaceFirst("^\uFEFF", "").lines().toList();
    }

    static boolean isShortFor(String name, String full) {
        return full.toLowerCase(Locale.ROOT).startsWith(name.toLowerCase(Locale.ROOT) + ".");
    }

    /** Gives each rack of the table the number that most of its hosts had. An unused number has an empty name. */
    private List<String> bindRacks(List<Topology.Host> before, Map<Integer, String> found) {
        Map<Binding, Integer> votes = new LinkedHashMap<>();
        Map<String, Integer> hostsByRack = new HashMap<>();
        Map<Integer, Integer> hostsByNumber = new HashMap<>();
        found.forEach((host, address) -> {
            Binding binding = new Binding(rackAt(address), before.get(host).rack());
            votes.merge(binding, 1, Integer::sum);
            hostsByRack.merge(binding.rack(), 1, Integer::sum);
            hostsByNumber.merge(binding.number(), 1, Integer::sum);
        });
        List<String> racks = new ArrayList<>(Collections.nCopies(
                before.stream().mapToInt(Topology.Host::rack).max().orElse(-1) + 1, ""));
        // Among equals, first the binding that rules out the fewest others.
        votes.keySet().stream()
                .sorted(Comparator.<Binding>comparingInt(binding -> -votes.getOrDefault(binding, 0))
                        .thenComparingInt(binding -> hostsByRack.getOrDefault(binding.rack(), 0)
                                + hostsByNumber.getOrDefault(binding.number(), 0)))
                .forEachOrdered(binding -> {
                    if (!racks.contains(binding.rack())
                            && racks.get(binding.number()).isEmpty()) {
                        racks.set(binding.number(), binding.rack());
                    }
                });
        return racks;
    }

    private String rackAt(String address) {
        return Objects.requireNonNull(byAddress.get(address)).rack();
    }

    private void add(String[] columns, String where) {
        if (columns.length != 2) {
            throw new BadInputException(where + "expected a host and its rack, such as 'worker7 /rack1'");
        }
        Entry entry = new Entry(columns[0], columns[1], where);
        String address = addresses
                .apply(entry.name())
                .orElseThrow(() -> new BadInputException(where + entry.name() + " does not resolve on this machine"));
        addressesByName.put(entry.name().toLowerCase(Locale.ROOT), address);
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
