package io.foreflow.common.settings;

import io.foreflow.common.BadInputException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Turns one file's YAML nodes into settings records, and blames a line for whatever is wrong. */
record Binder(Path file) {
    private static final ClassValue<List<Key>> KEYS = new ClassValue<>() {
        @Override
        protected List<Key> computeValue(Class<?> section) {
            return Key.allOf(section);
        }
    };
    private static final Map<String, Node> DEFAULTS = new ConcurrentHashMap<>();
    private static final Set<String> NULLS = Set.of("null", "Null", "NULL", "~");

    BadInputException error(Node node, String cause) {
        return new BadInputException(file + ":" + YamlLimits.lineOf(node.getStartMark()) + ": " + cause);
    }

    Object bind(Type type, Node node, String name) {
        Class<?> raw = Key.rawClass(type);
        if (raw == Optional.class) {
            return Optional.of(bind(Key.elementOf(type), node, name));
        } else if (raw == List.class) {
            if (!(node instanceof SequenceNode list)) {
                throw error(node, name + " must be a list, such as [a, b]");
            }
            return list.getValue().stream()
                    .map(item -> bind(Key.elementOf(type), item, name))
                    .toList();
        } else if (raw == Map.class) {
            Map<String, Object> map = new LinkedHashMap<>();
            for (NodeTuple entry : entries(node, name)) {
                map.put(text(entry.getKeyNode(), name), bind(Key.elementOf(type), entry.getValueNode(), name));
            }
            return map;
        } else if (raw == Ignored.class) {
            return new Ignored();
        } else if (Key.isSection(raw)) {
            return section(raw, node, name);
        }
        try {
            String text = text(node, name);
            return raw == Path.class ? file.resolveSibling(text) : Scalars.parse(raw, text);
        } catch (IllegalArgumentException e) {
            throw error(node, name + ": " + e.getMessage());
        }
    }

    private Object section(Class<?> type, Node node, String name) {
        List<Key> keys = KEYS.get(type);
        List<String> known = keys.stream().map(Key::name).toList();
        @Nullable Node[] given = new Node[keys.size()];
        for (NodeTuple entry : entries(node, name)) {
            String key = text(entry.getKeyNode(), "a key");
            int position = known.indexOf(key.toLowerCase(Locale.ROOT));
            if (position < 0) {
                throw error(entry.getKeyNode(), "unknown key '" + key + "' in " + name + "; " + remedy(key, known));
            }
            if (given[position] != null) {
                throw error(entry.getKeyNode(), "'" + key + "' is given twice");
            }
            given[position] = entry.getValueNode();
        }
        Object[] values = new Object[keys.size()];
        for (int i = 0; i < values.length; i++) {
            Node value = given[i];
            Key key = keys.get(i);
            values[i] = value == null || (isNull(value) && !isRequired(key))
                    ? absent(key, node, name)
                    : present(key, value);
        }
        return construct(type, keys, values, node);
    }

    /** As programs that write YAML or JSON say that there is no value. Where one is required, it can only be meant as text. */
    private static boolean isNull(Node node) {
        return node instanceof ScalarNode scalar && scalar.isPlain() && NULLS.contains(scalar.getValue());
    }

    private static boolean isRequired(Key key) {
        return !key.isOptional() && key.setting().byDefault().isEmpty();
    }

    private static String remedy(String unknownKey, List<String> known) {
        if (Character.isDigit(unknownKey.charAt(0))) {
            return "a comma ends a value here, so write numbers as 1.5 or 1000";
        } else if (unknownKey.contains(":")) {
            return "put a space after the colon";
        }
        return unknownKey.equals("<<") ? "merge keys are not supported" : "it takes " + known;
    }

    private Object absent(Key key, Node section, String sectionName) {
        if (key.isOptional()) {
            return Optional.empty();
        }
        if (isRequired(key)) {
            throw error(section, sectionName + " needs the key '" + key.name() + "'");
        }
        Node node = DEFAULTS.computeIfAbsent(key.setting().byDefault(), yaml -> new Compose(
                        LoadSettings.builder().build())
                .composeString(yaml)
                .orElseThrow());
        return bind(key.type(), node, key.name());
    }

    private Object present(Key key, Node node) {
        Object value = bind(key.type(), node, key.name());
        Object content = value instanceof Optional<?> optional ? optional.orElseThrow() : value;
        if (content instanceof Number number) {
            checkRange(key, node, number.doubleValue(), "be", "");
        } else if (content instanceof Size size) {
            checkRange(key, node, (double) size.bytes(), "be", "B");
        } else if (content instanceof List<?> list) {
            checkRange(key, node, list.size(), "have", " item(s)");
        }
        return value;
    }

    private void checkRange(Key key, Node node, double magnitude, String verb, String unit) {
        if (magnitude < (double) key.setting().min()) {
            throw error(
                    node,
                    key.name() + " must " + verb + " at least " + key.setting().min() + unit);
        }
        if (magnitude > (double) key.setting().max()) {
            throw error(
                    node,
                    key.name() + " must " + verb + " at most " + key.setting().max() + unit);
        }
    }

    private Object construct(Class<?> type, List<Key> keys, Object[] values, Node node) {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    keys.stream().map(key -> key.component().getType()).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            if (e.getTargetException() instanceof IllegalArgumentException refusal) {
                throw error(node, String.valueOf(refusal.getMessage()));
            }
            throw new IllegalStateException(e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type + " cannot be a section", e);
        }
    }

    private List<NodeTuple> entries(Node node, String name) {
        if (node instanceof MappingNode mapping) {
            return mapping.getValue();
        }
        throw error(node, name + " must be a set of 'key: value' pairs");
    }

    private String text(Node node, String name) {
        if (!(node instanceof ScalarNode scalar)) {
            throw error(node, name + " must be a single value");
        }
        if (scalar.getValue().isEmpty()) {
            throw error(node, name + " has no value");
        }
        return scalar.getValue();
    }
}
