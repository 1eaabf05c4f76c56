# features-17: after `lower-watermark`, a window fired again with some of its former records

**Found by** a model's independent test. Five windows with whole sums of 110 to 106 and a further record of 100 each fired again with 105.

**Cause.** A closed window that was opened again merged the panes that later windows had kept.

**Fix.** While a key has panes, the new state `pane-progress` records the latest time whose windows its timers have closed. Such a window ignores the panes, and stores its further records by itself, as one without panes does.

Storing the former watermark per operator would save the read. It needs a list of intervals in checkpoints and exports, and slows keys whose panes are long gone.

**Left.** A key has no progress until its first record after the upgrade from 0.4.0. If the lateness is no multiple of the slide, the window that closed last may fire again with all its records.

**Test.** `WatermarkScenarioTest.reopensWindowsWithPanesLikeThoseWithout`.

**Cost.** One more read per record and timer, and one more write per pane and firing. Not measured.
