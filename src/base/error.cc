#include "base/error.h"

#include <boost/locale/encoding_utf.hpp>
#include <cstdlib>

namespace gangway {

std::string Error::valid_utf8(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char>(text, boost::locale::conv::skip);
}

void invariant_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace gangway
