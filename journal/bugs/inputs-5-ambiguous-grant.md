# A grant for one state opened another operator

**Found by** a model's independent test of the clients (inputs-5). `scoring:card/count` permitted the state `count` of `card`, and all states of an operator `card/count`.

**Cause.** Names may contain a slash, and a grant was compared as text with both forms.

**Fix.** A grant that fits two entries of the catalog, removed ones included, gets status 403 with that cause. Preferring one reading would open the wrong state to whoever meant the other.

**Test.** `GatewayHttpTest.refusesGrantThatNamesStateAndOperator`. **Cost.** None for unambiguous grants.
