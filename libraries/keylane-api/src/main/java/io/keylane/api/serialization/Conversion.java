package io.keylane.api.serialization;

/**
 * Rewrites the bytes of a value in a stored {@link Layout} to those of the declared one. Components are matched by
 * name. A component that the stored value lacks becomes null, zero or false.
 */
@FunctionalInterface
interface Conversion {
    /** Consumes one value of {@code reader}. */
    void convertValue(ByteReader reader, ByteWriter writer);

    /** Converts what follows the header of a reference, and writes the new header. */
    interface BodyConversion {
        void convertBody(int header, ByteReader reader, ByteWriter writer);
    }

    /**
     * Returns the conversion of a record's components, without its header.
     *
     * @param path the dotted names of the enclosing components; empty at the root
     * @throws IllegalArgumentException naming the first field that cannot be converted
     */
    static Conversion compileComponents(Layout stored, Layout declared, String path) {
        String prefix = path.isEmpty() ? "" : path + ".";
        Conversion[] conversions = new Conversion[stored.names().size()];
        for (int index = 0; index < conversions.length; index++) {
            Layout child = stored.children().get(index);
            int declaredIndex = declared.names().indexOf(stored.names().get(index));
            // A removed component is converted to itself, which consumes it.
            Layout target = declaredIndex < 0 ? child : declared.children().get(declaredIndex);
            conversions[index] =
                    compileType(child, target, prefix + stored.names().get(index));
        }
        int[] storedIndexes =
                declared.names().stream().mapToInt(stored.names()::indexOf).toArray();
        byte[][] defaults = new byte[storedIndexes.length][];
        for (int index = 0; index < defaults.length; index++) {
            if (storedIndexes[index] < 0) {
                defaults[index] = encodeDefault(
                        declared.children().get(index),
                        prefix + declared.names().get(index));
            }
        }
        return (reader, writer) -> {
            ByteWriter components = new ByteWriter();
            int[] offsets = new int[conversions.length + 1];
            for (int index = 0; index < conversions.length; index++) {
                conversions[index].convertValue(reader, components);
                offsets[index + 1] = components.getSize();
            }
            for (int index = 0; index < storedIndexes.length; index++) {
                int source = storedIndexes[index];
                if (source < 0) {
                    writer.writeBytes(defaults[index]);
                } else {
                    writer.writeBytes(components.getArray(), offsets[source], offsets[source + 1] - offsets[source]);
                }
            }
        };
    }

    static void checkKind(Layout stored, Layout declared, String path) {
        if (!stored.kind().equals(declared.kind())) {
            throw createConflict(path, "is stored as %s, but declared as %s".formatted(stored.kind(), declared.kind()));
        }
    }

    static void checkEnumConstants(Layout stored, Layout declared, String path) {
        for (String constant : stored.names()) {
            if (!declared.names().contains(constant)) {
                throw createConflict(path, "lacks the stored enum constant " + constant);
            }
        }
    }

    private static Conversion compileType(Layout stored, Layout declared, String path) {
        checkKind(stored, declared, path);
        if (stored.isNullable() && !declared.isNullable()) {
            throw createConflict(path, "may be null in stored values, so it must stay @Nullable");
        }
        if (stored.isPrimitive()) {
            return compilePrimitive(stored.kind());
        }
        BodyConversion body = compileReference(stored, declared, path);
        return (reader, writer) -> {
            int header = ValueEncoding.readHeader(reader);
            if (ValueEncoding.isNullHeader(header)) {
                ValueEncoding.writeHeader(header, writer);
            } else {
                body.convertBody(header, reader, writer);
            }
        };
    }

    private static BodyConversion compileReference(Layout stored, Layout declared, String path) {
        return switch (stored.kind()) {
            case "record" -> {
                Conversion components = compileComponents(stored, declared, path);
                yield (header, reader, writer) -> {
                    ValueEncoding.checkHeader(stored.names().size(), path, header);
                    ValueEncoding.writeHeader(declared.names().size(), writer);
                    components.convertValue(reader, writer);
                };
            }
            case "enum" -> compileEnum(stored, declared, path);
            case "List" ->
                repeatConversion(compileType(
                        stored.children().get(0), declared.children().get(0), path + "[]"));
            case "Set" -> repeatConversion(compileUniqueType(stored, declared, path, "element"));
            case "float[]" -> repeatConversion(compilePrimitive("float"));
            case "double[]" -> repeatConversion(compilePrimitive("double"));
            case "BigDecimal" ->
                (header, reader, writer) ->
                        ValueEncoding.writeDecimal(ValueEncoding.readDecimal(header, reader), writer);
            case "Instant" ->
                (header, reader, writer) ->
                        ValueEncoding.writeInstant(ValueEncoding.readInstant(header, reader), writer);
            case "UUID" ->
                (header, reader, writer) -> ValueEncoding.writeUuid(ValueEncoding.readUuid(header, reader), writer);
            case "Map" -> compileMap(stored, declared, path);
            case "int[]", "long[]" -> repeatConversion(compilePrimitive("long"));
            case "String", "byte[]" ->
                (length, reader, writer) -> {
                    ValueEncoding.writeHeader(length, writer);
                    writer.writeBytes(reader.getArray(), reader.skipBytes(length), length);
                };
            default -> {
                Conversion boxed = compilePrimitive(stored.kind().replace("?", ""));
                yield (header, reader, writer) -> {
                    ValueEncoding.writeHeader(header, writer);
                    boxed.convertValue(reader, writer);
                };
            }
        };
    }

    private static BodyConversion compileEnum(Layout stored, Layout declared, String path) {
        checkEnumConstants(stored, declared, path);
        Object[] ordinals =
                stored.names().stream().map(declared.names()::indexOf).toArray();
        return (ordinal, reader, writer) ->
                ValueEncoding.writeHeader((Integer) ValueEncoding.readEnum(ordinals, ordinal), writer);
    }

    /** Converts the keys of a map or the elements of a set. Without one of their components, two could become equal. */
    private static Conversion compileUniqueType(Layout stored, Layout declared, String path, String role) {
        Layout storedType = stored.children().get(0);
        Layout declaredType = declared.children().get(0);
        Conversion conversion = compileType(storedType, declaredType, path + "[" + role + "]");
        if (!storedType.children().isEmpty() && !storedType.equals(declaredType)) {
            throw createConflict(path, "is a %s whose %s type has changed".formatted(stored.kind(), role));
        }
        return conversion;
    }

    private static BodyConversion compileMap(Layout stored, Layout declared, String path) {
        Conversion key = compileUniqueType(stored, declared, path, "key");
        Conversion value =
                compileType(stored.children().get(1), declared.children().get(1), path + "[]");
        return repeatConversion((reader, writer) -> {
            key.convertValue(reader, writer);
            value.convertValue(reader, writer);
        });
    }

    private static BodyConversion repeatConversion(Conversion element) {
        return (count, reader, writer) -> {
            ValueEncoding.writeHeader(count, writer);
            for (int index = 0; index < count; index++) {
                element.convertValue(reader, writer);
            }
        };
    }

    private static Conversion compilePrimitive(String kind) {
        return switch (kind) {
            case "boolean", "byte" -> (reader, writer) -> writer.writeByte(reader.readByte());
            case "float" -> (reader, writer) -> writer.writeInt(reader.readInt());
            case "double" -> (reader, writer) -> writer.writeLong(reader.readLong());
            default -> (reader, writer) -> writer.writeVarLong(reader.readVarLong());
        };
    }

    /** Null, zero and false consist of zero bytes only. */
    private static byte[] encodeDefault(Layout added, String path) {
        if (!added.isPrimitive() && !added.isNullable()) {
            throw createConflict(path, "is absent from stored values, so it must be @Nullable or a primitive");
        }
        return switch (added.kind()) {
            case "float" -> new byte[Float.BYTES];
            case "double" -> new byte[Double.BYTES];
            default -> new byte[1];
        };
    }

    static IllegalArgumentException createConflict(String path, String description) {
        return new IllegalArgumentException(
                (path.isEmpty() ? "the value " : "field='" + path.replace(Layout.SUBTYPE_PREFIX, "") + "' ")
                        + description);
    }
}
