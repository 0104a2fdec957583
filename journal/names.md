# Offers carry short names, not digests

**Problem.** A digest is 32 bytes. On `standard` 6.4 million pages are offered, which would be 205 MB
beside a floor of 6.86 GB: 3% of the drain. Among clones it would be most of the traffic. The index
would need 32-byte keys too.

**Options.**

| option | on `standard` | why not |
|---|---|---|
| full digests | 205 MB (computed) | see above |
| a fixed prefix of the digest | 51 MB at 8 bytes (computed) | a tenant can grind two pages with one 8-byte prefix in 2^32 hashes, and at 2.7 billion pages chance does it too |
| a keyed hash of the digest, of a length chosen for the gang | 6 bytes a page | chosen |

The key is the gang's secret, so collisions cannot be prepared, only met. They still have to be
harmless, and must not break "at most once".

**How a collision is handled.** The answer to each offer carries a hash of the full digests of what was
placed. If the source's differs, it offers the same pages again under the next key. The destination
skips each page whose present digest has the new name, so only the one that collided goes on. Its
second name is an ordinary entry in the index, so every other guest that has that page takes the same
two steps and finds it in the rack. The root is still SHA-256 all the way.

An isolated tenant's name goes into the key, which is all that isolation takes.

**A wrong start.** The first plan was to key the index by name and fall back to full digests after a
mismatch. That needs a second index, or the colliding page crosses once for each guest that has it.
