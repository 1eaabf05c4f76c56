package io.keylane.api.window;

import java.util.Set;

/** The states that a window operator rebuilds from its panes. An import omits them, because the panes may have been edited. */
public final class DerivedWindowStates {
    static final String SUFFIXES = "pane-suffixes";
    static final String MERGED_PANES = "merged-panes";

    public static final Set<String> NAMES = Set.of(SUFFIXES, MERGED_PANES);

    private DerivedWindowStates() {}
}
