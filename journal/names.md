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

**Two bugs, found by an audit that counted one page twice** in about sixty drains with 4-byte names.
Both came from borrowing: a loan says "the page called `n` was put there", and after a collision the
namesake is what is there.

- A page that had crossed under its first name was hidden by its namesake, was not found under its
  second, and crossed again.
- Worse, and found only by thinking the first one through: a guest that wanted the namesake got it
  from the loan, rightly, but its image pointed at the stored page of that name, which was the other
  one. The guest was correct and its saved image was not.

Each stored page now keeps half of its tag, and a loan must match that too, which mends both. A search
under a page's former names was built for the first, and removed when it turned out that with this
check only one content is ever bound to a name.
