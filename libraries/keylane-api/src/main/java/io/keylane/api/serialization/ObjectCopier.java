package io.keylane.api.serialization;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Attr;
import org.w3c.dom.Node;

/**
 * Makes deep copies of records that have no serializer, so that a function which changes one affects no other code.
 * Immutable objects are not copied. Neither are those that are not data: lambdas, exceptions, and JDK types such as
 * files and threads. One instance copies one object graph.
 */
public final class ObjectCopier {
    private static final ClassValue<CopyPlan> PLANS = new ClassValue<>() {
        @Override
        protected CopyPlan computeValue(Class<?> type) {
            return CopyPlan.analyzeClass(type);
        }
    };

    private static final ClassValue<Optional<Method>> CLONE_METHODS = new ClassValue<>() {
        @Override
        protected Optional<Method> computeValue(Class<?> type) {
            return lookUpCloneMethod(type);
        }
    };

    /** Abandons a copy that nests more objects than its thread's stack may hold. */
    private static final class DepthLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        DepthLimitException() {
            super(null, null, false, false);
        }
    }

    private static final int CALLER_DEPTH_LIMIT = 400;
    private static final int LARGE_STACK_DEPTH_LIMIT = 200_000;

    /** Only the pages in use take memory. */
    private static final long LARGE_STACK_BYTES = 256L << 20;

    /** Keeps cycles and shared references within the graph. */
    private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>(4);

    private int remainingDepth;

    private ObjectCopier(int depthLimit) {
        this.remainingDepth = depthLimit;
    }

    /** Returns whether {@link #copyIfMutable} returns each object of exactly this class as it is. */
    public static boolean isShared(Class<?> type) {
        return PLANS.get(type).isShared();
    }

    public static <T> T copyIfMutable(T value) {
        try {
            return isShared(value.getClass()) ? value : copyGraph(value, CALLER_DEPTH_LIMIT);
        } catch (DepthLimitException tooDeep) {
            return copyOnLargeStack(value);
        }
    }

    private static <T> T copyOnLargeStack(T value) {
        try {
            return CompletableFuture.supplyAsync(
                            () -> copyGraph(value, LARGE_STACK_DEPTH_LIMIT),
                            task -> new Thread(null, task, "keylane-deep-copy", LARGE_STACK_BYTES).start())
                    .join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof DepthLimitException) {
                String reason = "it nests more than %d objects".formatted(LARGE_STACK_DEPTH_LIMIT);
                throw CopyPlan.createRefusal(value.getClass(), reason, null);
            } else if (exception.getCause() instanceof Error error) {
                throw error;
            }
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    @SuppressWarnings("unchecked") // A copy has the class, or else the collection interfaces, of its original.
    private static <T> T copyGraph(T value, int depthLimit) {
        try {
            return (T) Objects.requireNonNull(new ObjectCopier(depthLimit).copyValue(value));
        } catch (ReflectiveOperationException exception) {
            throw CopyPlan.createRefusal(value.getClass(), "a constructor or clone method failed", exception);
        }
    }

    private @Nullable Object copyValue(@Nullable Object value) throws ReflectiveOperationException {
        if (value == null || isShared(value.getClass())) {
            return value;
        }
        Object copy = copies.get(value);
        if (copy != null) {
            return copy;
        } else if (--remainingDepth < 0) {
            throw new DepthLimitException();
        }
        copy = createCopy(value, PLANS.get(value.getClass()));
        remainingDepth++;
        return registerCopy(value, copy);
    }

    private Object createCopy(Object value, CopyPlan plan) throws ReflectiveOperationException {
        Constructor<?> constructor = plan.constructor();
        if (constructor != null) {
            return value instanceof Record
                    ? copyRecord(value, constructor, plan.fields())
                    : copyFields(value, constructor, plan.fields());
        } else if (value.getClass().isArray()) {
            return copyArray(value);
        } else if (plan.usesJdkFields()) {
            Object copy = registerCopy(value, JdkFields.allocateInstance(value.getClass()));
            JdkFields.copyFields(value, copy, this::copyValue);
            return copy;
        } else if (value instanceof Collection<?> collection) {
            return copyCollection(collection, plan.fields());
        } else if (value instanceof Map<?, ?> map) {
            return copyMap(map, plan.fields());
        }
        Object copy = copyJdkValue(value);
        if (copy != value && copy.getClass() == value.getClass()) {
            copyFieldValues(value, registerCopy(value, copy), plan.fields());
        }
        return copy;
    }

    private Object copyRecord(Object record, Constructor<?> constructor, List<Field> fields)
            throws ReflectiveOperationException {
        @Nullable Object[] components = new Object[fields.size()];
        for (int index = 0; index < components.length; index++) {
            components[index] = fields.get(index).get(record);
        }
        if (!replaceWithCopies(components)) {
            return record;
        }
        Object copy = constructor.newInstance(components);
        for (int index = 0; index < components.length; index++) {
            Object component = components[index];
            if (component != null
                    && isShared(component.getClass())
                    && !component.equals(fields.get(index).get(copy))) {
                String reason = "its constructor changes component='%s' each time that it runs"
                        .formatted(fields.get(index).getName());
                throw CopyPlan.createRefusal(record.getClass(), reason, null);
            }
        }
        return copy;
    }

    /** Returns an object that cannot change as it is, since it may be a constant that is compared by identity. */
    private Object copyFields(Object value, Constructor<?> constructor, List<Field> fields)
            throws ReflectiveOperationException {
        Object copy = registerCopy(value, constructor.newInstance());
        return copyFieldValues(value, copy, fields) ? copy : value;
    }

    /** Returns whether any field is assignable or has a mutable value. */
    private boolean copyFieldValues(Object original, Object copy, List<Field> fields)
            throws ReflectiveOperationException {
        boolean isMutable = false;
        for (Field field : fields) {
            Object value = field.get(original);
            Object copiedValue = copyValue(value);
            field.set(copy, copiedValue);
            isMutable |= copiedValue != value || !Modifier.isFinal(field.getModifiers());
        }
        return isMutable;
    }

    private Object copyArray(Object array) throws ReflectiveOperationException {
        int length = Array.getLength(array);
        Object copy = registerCopy(array, Array.newInstance(array.getClass().getComponentType(), length));
        System.arraycopy(array, 0, copy, 0, length);
        if (copy instanceof Object[] elements) {
            replaceWithCopies(elements);
        }
        return copy;
    }

    @SuppressWarnings("unchecked") // The copy receives copies of its own elements.
    private Object copyCollection(Collection<?> collection, List<Field> subclassFields)
            throws ReflectiveOperationException {
        Object[] elements = collection.toArray();
        if (isUnmodifiable(collection)) {
            if (!replaceWithCopies(elements)) {
                return collection;
            }
            return collection instanceof Set
                    ? new LinkedHashSet<>(Arrays.asList(elements))
                    : new ArrayList<>(Arrays.asList(elements));
        }
        var copy = (Collection<Object>) createContainer(collection, subclassFields);
        if (replaceWithCopies(elements) || findCloneMethod(collection) == null) {
            ContainerFiller.replaceElements(copy, elements);
        }
        return copy;
    }

    @SuppressWarnings("unchecked") // The copy receives copies of its own entries.
    private Object copyMap(Map<?, ?> map, List<Field> subclassFields) throws ReflectiveOperationException {
        Object[] keys = map.keySet().toArray();
        Object[] values = map.values().toArray();
        var copy = (Map<Object, Object>)
                (isUnmodifiable(map) ? new LinkedHashMap<>() : createContainer(map, subclassFields));
        boolean hasMutableKey = replaceWithCopies(keys);
        if (!replaceWithCopies(values) && !hasMutableKey && (isUnmodifiable(map) || findCloneMethod(map) != null)) {
            return isUnmodifiable(map) ? map : copy;
        }
        ContainerFiller.replaceEntries(copy, keys, values);
        return copy;
    }

    /** Recognizes the results of {@code List.of} and the like. A view is not one: its backing collection may change. */
    private static boolean isUnmodifiable(Object container) {
        return container.getClass().getName().startsWith("java.util.ImmutableCollections$");
    }

    private Object createContainer(Object original, List<Field> subclassFields) throws ReflectiveOperationException {
        Object copy = registerCopy(original, instantiateContainer(original));
        copyFieldValues(original, copy, subclassFields);
        return copy;
    }

    /** Returns a modifiable collection or map with the ordering of {@code original}, and its class unless it is a view. */
    private static Object instantiateContainer(Object original) throws ReflectiveOperationException {
        Class<?> type = original.getClass();
        Class<?> jdkClass = CopyPlan.findJdkClass(type);
        Method cloneMethod = findCloneMethod(original);
        if (cloneMethod != null) {
            return cloneMethod.invoke(original);
        } else if (jdkClass.getEnclosingClass() != null) {
            return new ArrayList<>();
        } else if (type == PriorityQueue.class) {
            return new PriorityQueue<>(((PriorityQueue<?>) original).comparator());
        } else if (type == PriorityBlockingQueue.class) {
            return new PriorityBlockingQueue<>(1, ((PriorityBlockingQueue<?>) original).comparator());
        } else if (original instanceof BlockingQueue<?> queue && queue.remainingCapacity() < Integer.MAX_VALUE) {
            return type.getConstructor(int.class).newInstance(queue.size() + queue.remainingCapacity());
        } else if (original instanceof PriorityQueue<?> queue && queue.comparator() != null) {
            throw CopyPlan.createRefusal(type, "the comparator of its superclass cannot be set", null);
        }
        return type == jdkClass
                ? type.getConstructor().newInstance()
                : CopyPlan.findSuperConstructor(type, jdkClass).newInstance();
    }

    /** Returns the public {@code clone} of the nearest JDK class or superclass that is exported, or null. */
    private static @Nullable Method findCloneMethod(Object value) {
        return value instanceof Cloneable ? CLONE_METHODS.get(value.getClass()).orElse(null) : null;
    }

    private static Optional<Method> lookUpCloneMethod(Class<?> valueClass) {
        Class<?> type = CopyPlan.findJdkClass(valueClass);
        if (type == LinkedList.class && valueClass != type) {
            // Its clone method calls the subclass's add method, while the fields are still those of the original.
            return Optional.empty();
        }
        while (!Modifier.isPublic(type.getModifiers()) || !type.getModule().isExported(type.getPackageName())) {
            type = type.getSuperclass();
        }
        try {
            return Optional.of(type.getMethod("clone"));
        } catch (NoSuchMethodException notPublic) {
            return Optional.empty();
        }
    }

    @SuppressWarnings("UnnecessaryStringBuilder") // The copy needs the class of its original.
    private Object copyJdkValue(Object value) throws ReflectiveOperationException {
        if (value instanceof Optional<?> optional) {
            return Optional.ofNullable(copyValue(optional.orElse(null)));
        } else if (value instanceof Map.Entry<?, ?> entry) {
            var copy = new AbstractMap.SimpleEntry<>(copyValue(entry.getKey()), copyValue(entry.getValue()));
            return entry instanceof AbstractMap.SimpleImmutableEntry
                    ? new AbstractMap.SimpleImmutableEntry<>(copy)
                    : copy;
        } else if (value instanceof StringBuilder text) {
            return new StringBuilder(text);
        } else if (value instanceof Buffer buffer) {
            return BufferCopier.copyBuffer(buffer);
        } else if (value instanceof Node node) {
            return copyNode(node);
        }
        // A Locale is immutable, and its constants may be compared by identity.
        Method cloneMethod = value instanceof Locale ? null : findCloneMethod(value);
        return cloneMethod == null ? value : cloneMethod.invoke(value);
    }

    /** Copies the whole tree of a DOM node, and returns the node at the same position. */
    private Node copyNode(Node node) throws ReflectiveOperationException {
        Node parent = node instanceof Attr attribute ? attribute.getOwnerElement() : node.getParentNode();
        if (parent == null) {
            return node.cloneNode(true);
        }
        Node copiedParent = (Node) Objects.requireNonNull(copyValue(parent));
        if (node instanceof Attr) {
            return copiedParent.getAttributes().getNamedItem(node.getNodeName());
        }
        Node copy = copiedParent.getFirstChild();
        for (Node sibling = parent.getFirstChild(); !sibling.isSameNode(node); sibling = sibling.getNextSibling()) {
            copy = copy.getNextSibling();
        }
        return copy;
    }

    /** Returns whether any element was mutable. */
    private boolean replaceWithCopies(@Nullable Object[] elements) throws ReflectiveOperationException {
        boolean hasChanged = false;
        for (int index = 0; index < elements.length; index++) {
            Object original = elements[index];
            elements[index] = copyValue(original);
            hasChanged |= elements[index] != original;
        }
        return hasChanged;
    }

    private Object registerCopy(Object original, Object copy) {
        copies.put(original, copy);
        return copy;
    }
}
