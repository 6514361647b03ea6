# Every version has a successor

**Decision:** writers replace an invalid request table, and servers refuse numbers above a limit that rises with time.

## The problem

A client can send any bytes as a table, and any term, round, counter or sequence. [Either](bugs/breached-client-blocks-a-record.md) left a record that not even the administrator could write.

## Tables

Servers could refuse a table that does not decode. That would cost a decoding for each Store, tie the format to the servers' release, and leave the stored ones.
So the writer replaces it by a table in which every earlier request is unknown. That is also safe if the table was in a later release's format.
The writer stores the replacement before it evaluates its request. Otherwise a table that refuses all requests would never be replaced.

## Numbers

| Option | Against |
|---|---|
| A fixed limit | The client stores the limit itself. |
| A higher limit for the administrator | The other clients could never write the record again. |
| A limit on each step | The client raises some servers by many steps, and the others then refuse the common minimum. |
| **2^63 plus the server's Unix time in nanoseconds** | After an attack, a server with a slow clock refuses that record's writes for as long as it lags. |

Correct writers stay far below 2^63, so no clock affects any other record.
