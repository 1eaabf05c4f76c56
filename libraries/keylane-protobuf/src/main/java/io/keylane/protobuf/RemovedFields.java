package io.keylane.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import java.util.Set;

/** Removes fields from stored bytes. After parsing, such a field could already have displaced another one of its oneof. */
final class RemovedFields {
    private RemovedFields() {}

    /** Returns a message of {@code type} without the fields at {@code paths} of its structure, at any depth. */
    static ByteString removeFields(ByteString message, Descriptor type, Set<String> paths)
            throws InvalidProtocolBufferException {
        return removeFields(UnknownFieldSet.parseFrom(message), type, paths).toByteString();
    }

    private static UnknownFieldSet removeFields(UnknownFieldSet message, Descriptor type, Set<String> paths)
            throws InvalidProtocolBufferException {
        UnknownFieldSet.Builder result = UnknownFieldSet.newBuilder();
        for (var entry : message.asMap().entrySet()) {
            // The type of a map's entries is named after the map, which may be renamed.
            if (!type.getOptions().getMapEntry() && paths.contains(type.getFullName() + "." + entry.getKey())) {
                continue;
            }
            FieldDescriptor field = type.findFieldByNumber(entry.getKey());
            boolean isMessage = field != null && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
            result.addField(
                    entry.getKey(),
                    isMessage ? removeNestedFields(entry.getValue(), field.getMessageType(), paths) : entry.getValue());
        }
        return result.build();
    }

    private static UnknownFieldSet.Field removeNestedFields(
            UnknownFieldSet.Field field, Descriptor type, Set<String> paths) throws InvalidProtocolBufferException {
        UnknownFieldSet.Field.Builder result = UnknownFieldSet.Field.newBuilder();
        for (ByteString message : field.getLengthDelimitedList()) {
            result.addLengthDelimited(removeFields(message, type, paths));
        }
        for (UnknownFieldSet group : field.getGroupList()) {
            result.addGroup(removeFields(group, type, paths));
        }
        return result.build();
    }
}
