#include "net/revocation_lists.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/error.h"
#include "net/identity.h"

namespace gangway::net {

RevocationLists read_revocation_lists(const Path& file) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(file.c_str(), "r"), BIO_free);
  RevocationLists lists;
  while (X509_CRL* list =
             input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr) {
    lists.emplace_back(list, X509_CRL_free);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string ending = tls_error();
  if (is_at_end && !lists.empty()) return lists;
  throw Error(Error::kInvalid, "loading {}: {}", file.string(), ending);
}

}  // namespace gangway::net
