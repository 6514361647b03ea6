# A gateway's first installation omitted its token

- **ID:** s4raise-2. **Promise:** UP6. **Status:** fixed. **Found by:** a model-run tester of the fix of s4gate-1, which had caused it.
- **Symptom:** `cert request` had created the key in the gateway's directory. `bundle install` exited with 0, and the gateway did not start, because it had no token.
- **Cause:** A private key alone counted as an earlier installation.
- **Fix:** Only the certificate does. **Cost:** If you delete both the token and the certificate, the bundle returns both.
- **Test:** `TestFirstInstallBesideAPrivateKeyCopiesTheToken`.
