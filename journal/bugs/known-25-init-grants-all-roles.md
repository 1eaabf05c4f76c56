# init --from granted every role by default

Found by a model's review of the documents.

**Symptom.** Without `--role`, a machine got all roles and `admin.token`.

**Cause.** The option defaulted to all roles, as in the release before roles existed.

**Fix.** `--role` is required. Any smaller default would issue directories on which some node fails to start. `coordinator` still includes `admin`, because it verifies requests with that token.

**Test.** `DeploymentIT`. **Cost.** Scripts must name the roles.
