# Checks of the deployment examples

Both checks used release 0.1.0.

**systemd.** The unit ran under systemd 252, with seven nodes and TLS on one virtual machine. The worker was restarted until Kafka
was up, and again after SIGKILL, as was a storage node. The output passed `checker verify`, and all units stopped cleanly. That
systemd ran in private namespaces with empty boot targets, so starting at boot was not tested.

**Kubernetes.** A 1.34.3 API server without nodes accepted the manifests with `--validate=strict`. The image was not built, and no pod
ran. The secret `keylane-member-security` was added afterwards.
