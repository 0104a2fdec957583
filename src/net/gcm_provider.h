#pragma once

namespace gangway::net {

// Offers libipsec-mb's AES-128-GCM to OpenSSL, and returns the property query that prefers it. With
// AVX-512 it is four times as fast as OpenSSL 3.0's own (journal/cpu.md). It does only what the
// records of TLS 1.3 need, and any other use fails. A system in FIPS mode keeps its own cipher.
const char* prefer_fast_gcm();

}  // namespace gangway::net
