package io.keylane.protocol.tagged;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/** Encodes a record of a sealed hierarchy as a group with one field, whose number derives from the record's name. */
final class UnionCodec implements GroupCodec {
    private record Member(int fieldNumber, RecordCodec codec) {}

    private final String typeName;
    private final Map<Class<?>, Member> membersByClass = new HashMap<>();
    private final Map<Integer, Member> membersByNumber = new HashMap<>();

    UnionCodec(Class<?> sealedClass) {
        typeName = ValueCodec.getTypeName(sealedClass);
        addMembers(sealedClass);
    }

    @Override
    public @Nullable Object getDefaultValue() {
        return null;
    }

    @Override
    public void writeFields(Object value, CodedOutputStream output) throws IOException {
        Member member = Objects.requireNonNull(membersByClass.get(value.getClass()));
        member.codec().writeField(member.fieldNumber(), value, output);
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        Member member = reader.readTag() ? membersByNumber.get(reader.getFieldNumber()) : null;
        if (member == null) {
            throw FieldReader.createUnknownNumberException(typeName, reader.getFieldNumber());
        }
        Object value = reader.readField(member.codec());
        if (reader.readTag()) {
            throw new MalformedBytesException("A value of %s has more than one member".formatted(typeName));
        }
        return value;
    }

    @Override
    public String describeType(Set<String> layout) {
        membersByNumber.forEach((number, member) ->
                layout.add(typeName + " " + number + " " + member.codec().describeType(layout)));
        return typeName;
    }

    private void addMembers(Class<?> type) {
        if (type.isSealed()) {
            Arrays.stream(type.getPermittedSubclasses()).forEach(this::addMembers);
        } else if (!membersByClass.containsKey(type)) {
            Member member =
                    new Member(TaggedCodec.computeMemberNumber(ValueCodec.getTypeName(type)), new RecordCodec(type));
            membersByClass.put(type, member);
            if (membersByNumber.put(member.fieldNumber(), member) != null) {
                throw new IllegalArgumentException("The field number of %s is in use; rename it".formatted(type));
            }
        }
    }
}
