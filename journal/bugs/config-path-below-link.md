# Paths resolve in the wrong directory below a symbolic link

- **ID:** gateway-14. **Promises:** L7, L1. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** `cd link && maskstore get --config ../client.toml` read the right file, and then another cluster's certificates.
- **Cause:** `filepath.Abs` and `Join` remove `..` lexically, whereas the kernel leaves the target of a link.
- **Fix:** A link is resolved before each `..`, in the file's path, in the paths inside it, and in `dev --dir`. For a link to the file itself, paths stay relative to the link, because existing installations, such as Kubernetes volumes, rely on that.
- **Test:** `TestParentDirectoryIsThatOfALinksTarget` in internal/config. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
