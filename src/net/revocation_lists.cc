#include "net/revocation_lists.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/error.h"
#include "net/identity.h"

namespace gangway::net {
namespace {

// OpenSSL skips whatever is not PEM, be it a comment or a list in another form.
bool has_other_lists(const std::string& text, size_t lists) {
  const auto is_binary = [](char c) { return absl::ascii_iscntrl(c) && !absl::ascii_isspace(c); };
  const std::vector<std::string> parts = absl::StrSplit(text, "BEGIN X509 CRL");
  return parts.size() != lists + 1 || std::ranges::any_of(text, is_binary);
}

}  // namespace

RevocationLists read_revocation_lists(const Path& file) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(file.c_str(), "r"), BIO_free);
  RevocationLists lists;
  while (X509_CRL* list =
             input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr) {
    lists.emplace_back(list, X509_CRL_free);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string ending = tls_error();
  if (!is_at_end || lists.empty())
    throw Error(Error::kInvalid, "loading {}: {}", file.string(), ending);
  if (has_other_lists(read_file(file), lists.size())) {
    throw Error(Error::kInvalid, "loading {}: a part is not plain PEM, but perhaps DER or indented",
                file.string());
  }
  return lists;
}

}  // namespace gangway::net
