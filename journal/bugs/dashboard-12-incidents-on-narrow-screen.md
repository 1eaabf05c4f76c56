# dashboard-12: incidents did not fit a narrow screen, and lost their selection

**Found by** a model's independent test of the dashboard of 0.4.0, in a browser.

**Cause.** Three columns that do not wrap filled a card of 390 px before the description began. Each refresh replaced all nodes of the page, and so ended a selection.

**Fix.** Below 700 px, the description has a line of its own. A refresh keeps each unchanged node, also if a row is inserted before it.

**Failed attempt.** The first layout kept the column of the node. It passed the test with "storage-2", and overflowed in a screenshot with "coordinator-0". The description names the node, so that column is hidden.

**Rejected.** No refresh while text is selected: a forgotten selection would show old figures as current.

**Test.** `MonitoringIT` measures the card's overflow at three widths, and keeps a selection through a further incident. It fails without either change; the overflow is then 161 px.

**Cost.** None.
