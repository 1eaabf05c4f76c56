package io.keylane.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexCacheTest {
    private static final int INDEX_BYTES = 100;

    private static Table addTable(IndexCache cache) {
        Table table = new Table(0, 4096, INDEX_BYTES, 0);
        cache.addIndex(table, new byte[INDEX_BYTES]);
        return table;
    }

    @Test
    void evictsOnlyIndexesThatWereUnusedSinceLastVisit(@TempDir Path directory) {
        try (FileStoreDisk disk = new FileStoreDisk(directory)) {
            IndexCache cache = new IndexCache(new DataFile(disk, new SimpleMeterRegistry()), 10 * INDEX_BYTES);
            Table usedTable = addTable(cache);
            Table unusedTable = addTable(cache);
            Table unvisitedTable = addTable(cache);
            cache.getIndex(usedTable);

            cache.evictUnusedIndexes(2 * INDEX_BYTES);

            assertThat(usedTable.cachedIndex).isNotNull();
            assertThat(unusedTable.cachedIndex).isNull();
            assertThat(unvisitedTable.cachedIndex).isNotNull();

            cache.evictUnusedIndexes(Long.MAX_VALUE);

            assertThat(cache.getResidentBytes()).isZero();
        }
    }
}
