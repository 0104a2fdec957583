#pragma once

#include <intel-ipsec-mb.h>

namespace gangway {

// libipsec-mb's table of the fastest functions for this processor, or null if it has none. All
// threads share it, so no job may be submitted to it. Unlike OpenSSL 3.0, that library uses the
// vector forms of the AES instructions.
const IMB_MGR* ipsec_functions();

}  // namespace gangway
