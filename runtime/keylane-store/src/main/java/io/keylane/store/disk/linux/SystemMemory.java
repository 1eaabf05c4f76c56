package io.keylane.store.disk.linux;

import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What Linux offers for large allocations. On other systems, these methods have no effect. */
public final class SystemMemory {
    private static final Path MEMORY_INFORMATION = Path.of("/proc/meminfo");
    private static final Pattern SIZES = Pattern.compile("MemTotal: *(\\d+).*MemAvailable: *(\\d+)", Pattern.DOTALL);
    private static final double MIN_AVAILABLE_FRACTION = 0.08;

    private SystemMemory() {}

    /** Returns whether the machine is nearly out of memory, as it may be when it also runs other processes. */
    public static boolean isExhausted() {
        try {
            Matcher sizes = SIZES.matcher(Files.readString(MEMORY_INFORMATION));
            return sizes.find()
                    && Double.parseDouble(sizes.group(2)) < MIN_AVAILABLE_FRACTION * Double.parseDouble(sizes.group(1));
        } catch (IOException unavailable) {
            return false;
        }
    }

    /** Random accesses to huge pages miss the address translation cache less often. */
    public static void requestHugePages(long address, long length) {
        if (Platform.isLinux() && Platform.is64Bit()) {
            long alignedAddress = address & -Libc.getpagesize();
            Libc.madvise(alignedAddress, length, Libc.MADV_HUGEPAGE);
        }
    }
}
