package io.keylane.protocol;

import java.util.List;

/**
 * Relates the state of an import or restore to the job instance that had it before. A name is that of an operator, or {@code OPERATOR/STATE}.
 *
 * @param parentInstanceId empty if an export does not name it
 * @param renamedChecksums those of the former and the new name of each renamed operator
 * @param unverifiedNames the operators and maps that the export may have had under other names
 * @param isFromExport whether the state came from an export, whose header does not show that its lines have swapped the names of maps
 */
public record ImportOrigin(
        String parentInstanceId, List<String> renamedChecksums, List<String> unverifiedNames, boolean isFromExport) {
    /** Returns the origin of state whose names are unchanged. */
    public static ImportOrigin fromInstance(String parentInstanceId) {
        return new ImportOrigin(parentInstanceId, List.of(), List.of(), false);
    }
}
