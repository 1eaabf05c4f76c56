# cases-5 (review-10): one malformed CSV row stopped the job for good

**Found by** a model's test with public bug reports. A stray quote or a Latin-1 byte failed the job despite dead letters, and `skip` did not help.

**Cause.** The parser's exception counted as an error of the file.

**Fix.** `CsvText` keeps the current row's text and marks malformed bytes. After a syntax error, `CsvRows` finds the row's end, and starts a new parser there. The row is one invalid record, with its text.
It ends with its first line, unless a quote is open: then it ends where that closes, or before the next line that is a valid row by itself.

| Rejected | Why |
|---|---|
| Continue with the same parser | An unclosed quote has by then consumed the following rows. |
| Always end at the first line | The last line of a cell with line breaks could pass as a row. |

The delimiter is now the one whose header matches the row class, so `a;b;"Price, net, EUR"` is read.

**Left.** Two lone quotes that form a valid cell still hide the rows between them, since that is valid CSV.

**Tests.** `CsvFormatTest.rejectsOnlyTheMalformedRow` and `continuesAfterQuoteThatIsOpenBeyondTheCellLimit`. `InvalidRowIT` runs both remedies, `skip` and dead letters.
1,500 random well-formed files gave the same rows and numbers as with 0.4.0, so stored offsets stay valid.

**Cost.** The text is copied once more. A whole file in Latin-1 now gives one dead letter per row with such a byte, as in JSON Lines.
