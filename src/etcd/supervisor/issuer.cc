#include "etcd/supervisor/issuer.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "base/error.h"

namespace gangway::etcd {

std::string issuer_in(const Path& chain) {
  const std::string text = read_file(chain);
  const std::shared_ptr<BIO> input(BIO_new_mem_buf(text.data(), text.size()), BIO_free);
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  std::vector<std::shared_ptr<X509>> all;
  while (X509* next = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr))
    all.emplace_back(next, X509_free);
  for (size_t i = 1; i < all.size(); ++i) {
    if (X509_verify(all[0].get(), X509_get0_pubkey(all[i].get())) == 1)
      PEM_write_bio_X509(output.get(), all[i].get());
  }
  ERR_clear_error();  // the end of the file is one
  char* issuer = nullptr;
  if (const size_t size = BIO_get_mem_data(output.get(), &issuer)) return {issuer, size};
  throw Error(Error::kInvalid,
              "{} is not a control host's certificate with its issuer; see gangway certs issue "
              "--role control",
              chain.string());
}

std::string chain_and_key_in(SSL_CTX* context) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  const auto require = [](int result) {
    if (result != 1) throw Error(Error::kFailed, "copying the certificate for etcd failed");
  };
  STACK_OF(X509)* above = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&above));
  require(PEM_write_bio_X509(output.get(), SSL_CTX_get0_certificate(context)));
  for (int i = 0; i < sk_X509_num(above); ++i)
    require(PEM_write_bio_X509(output.get(), sk_X509_value(above, i)));
  require(PEM_write_bio_PrivateKey(output.get(), SSL_CTX_get0_privatekey(context), nullptr, nullptr,
                                   0, nullptr, nullptr));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

}  // namespace gangway::etcd
