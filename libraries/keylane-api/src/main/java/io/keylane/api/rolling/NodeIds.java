package io.keylane.api.rolling;

/** A node's id has its level, which is 0 for a leaf, and its number within that level, from 1 in the order of creation. */
final class NodeIds {
    static final long NONE = 0;
    private static final int LEVEL_COUNT = 16;

    private NodeIds() {}

    static long createId(int level, long number) {
        return number * LEVEL_COUNT + level;
    }

    static int getLevel(long nodeId) {
        return (int) (nodeId % LEVEL_COUNT);
    }

    static long getNumber(long nodeId) {
        return nodeId / LEVEL_COUNT;
    }
}
