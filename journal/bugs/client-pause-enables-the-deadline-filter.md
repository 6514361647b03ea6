# A short pause of a client makes it refuse calls with short timeouts

- **ID:** pause-refuses-short-calls. **Status:** open, also in release 0.7.0. **Found by:** a test with real processes.
- **Symptom:** One process had 200 callers with a timeout of 500 ms, beside writers with 10 s, and was paused three times for 1.1 s. It then refused 33,094 reads with `less time is left than recent operations needed`. The client of release 0.7.0 refused 19,230. Each caller repeated a failed read after 10 ms.
- **Cause:** From the code: the calls that expire during the pause raise the estimate of `deadlineFilter`, which applies until 1 s after their deadline. Only a pause that outlasts that second has no effect.
- **Test:** None.
