#include "etcd/supervisor/issuer.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "base/error.h"
#include "base/units.h"

namespace gangway::etcd {
namespace {

using Certificate = std::shared_ptr<X509>;

std::vector<Certificate> certificates_in(const std::string& text) {
  const std::shared_ptr<BIO> input(BIO_new_mem_buf(text.data(), text.size()), BIO_free);
  std::vector<Certificate> all;
  while (X509* next = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr))
    all.emplace_back(next, X509_free);
  ERR_clear_error();  // the end of the file is one
  return all;
}

bool is_signed_by(const Certificate& certificate, const Certificate& issuer) {
  const bool is_signed = X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) == 1;
  ERR_clear_error();
  return is_signed;
}

}  // namespace

bool has_signed(const std::string& issuer, const std::string& certificate) {
  const std::vector<Certificate> chain = certificates_in(certificate);
  return !chain.empty() && std::ranges::any_of(certificates_in(issuer), [&](const auto& each) {
    return X509_NAME_cmp(X509_get_issuer_name(chain[0].get()), X509_get_subject_name(each.get())) ==
               0 &&
           is_signed_by(chain[0], each);
  });
}

bool has_expired(const std::string& issuer) {
  return std::ranges::all_of(certificates_in(issuer), [](const auto& each) {
    return expiry_of(each.get()) < unix_ms() / 1000;
  });
}

int64_t expiry_of(const X509* certificate) {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return timegm(&expiry);
}

std::string issuer_in(const Path& chain) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  const std::vector<Certificate> all = certificates_in(read_file(chain));
  for (size_t i = 1; i < all.size(); ++i) {
    if (!is_signed_by(all[0], all[i])) continue;
    if (is_signed_by(all[i], all[i])) {
      throw Error(Error::kInvalid,
                  "{} is signed by a root, so etcd would admit every certificate under that root; "
                  "sign control hosts with an intermediate of their own",
                  chain.string());
    }
    PEM_write_bio_X509(output.get(), all[i].get());
  }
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
