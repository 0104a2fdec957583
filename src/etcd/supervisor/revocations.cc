#include "etcd/supervisor/revocations.h"

#include <openssl/pem.h>
#include <unistd.h>

#include "base/error.h"
#include "etcd/supervisor/memory_file.h"
#include "net/identity.h"
#include "net/revocation_lists.h"

namespace gangway::etcd {
namespace {

namespace fs = std::filesystem;

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

std::string merged(net::RevocationLists lists, const Path& file) {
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

void link(const Path& shown, const Path& target) {
  std::error_code no_link;
  if (fs::read_symlink(shown, no_link) == target) return;
  const Path draft = shown.string() + ".link";
  ::unlink(draft.c_str());
  if (::symlink(target.c_str(), draft.c_str()) != 0 || ::rename(draft.c_str(), shown.c_str()) != 0)
    throw system_error("replacing " + shown.string());
}

}  // namespace

void show_as_one_list(const Path& lists, const File& memory, const Path& shown) {
  const Path copy = path_of_inherited(kMergedListDescriptor);
  net::RevocationLists found;
  try {
    found = net::read_revocation_lists(lists);
  } catch (const Error&) {
    if (memory.size() == 0) throw;
    return link(shown, copy);  // Credentials logs the cause
  }
  const std::string text = merged(found, lists);
  overwrite(memory, text);
  link(shown, read_file(lists) == text ? fs::absolute(lists) : copy);
}

}  // namespace gangway::etcd
