#include "etcd/supervisor/revocations.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <unistd.h>

#include "base/error.h"
#include "net/identity.h"

namespace gangway::etcd {
namespace {

namespace fs = std::filesystem;

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using List = std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>;

// Empty unless the file has several lists.
std::string merged(const Path& file) {
  const Bio input(BIO_new_file(file.c_str(), "r"), BIO_free);
  std::vector<List> lists;
  while (X509_CRL* list =
             input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr) {
    lists.emplace_back(list, X509_CRL_free);
  }
  ERR_clear_error();  // the end of the file is one
  if (lists.size() < 2) return "";

  const auto require = [&](bool worked) {
    if (!worked) throw Error(Error::kFailed, "merging {}: {}", file.string(), net::tls_error());
  };
  for (size_t other = 1; other < lists.size(); ++other) {
    const auto* entries = X509_CRL_get_REVOKED(lists[other].get());
    for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
      X509_REVOKED* entry = X509_REVOKED_dup(sk_X509_REVOKED_value(entries, i));
      require(entry != nullptr && X509_CRL_add0_revoked(lists[0].get(), entry) == 1);
    }
  }
  const Bio output(BIO_new(BIO_s_mem()), BIO_free);
  require(output && i2d_re_X509_CRL_tbs(lists[0].get(), nullptr) > 0 &&
          PEM_write_bio_X509_CRL(output.get(), lists[0].get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

}  // namespace

void show_as_one_list(const Path& lists, const Path& shown) {
  std::error_code no_link;
  const Path linked = fs::read_symlink(shown, no_link);
  if (const std::string all = merged(lists); !all.empty()) {
    if (!no_link || !fs::exists(shown) || read_file(shown) != all) replace_file(shown, all);
    return;
  }
  const Path target = fs::absolute(lists);
  if (linked == target) return;
  const Path draft = shown.string() + ".link";
  ::unlink(draft.c_str());
  if (::symlink(target.c_str(), draft.c_str()) != 0 || ::rename(draft.c_str(), shown.c_str()) != 0)
    throw system_error("replacing " + shown.string());
}

}  // namespace gangway::etcd
