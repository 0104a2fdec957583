#include "base/crypto_library.h"

#include "base/error.h"

namespace gangway {

const IMB_MGR* ipsec_functions() {
  static const IMB_MGR* const shared = []() -> IMB_MGR* {
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
        !__builtin_cpu_supports("sse4.2")) {
      return nullptr;
    }
    IMB_MGR* manager = alloc_mb_mgr(0);
    GANGWAY_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return shared;
}

}  // namespace gangway
