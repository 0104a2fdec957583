#include "daemon/certificate_check.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "etcd/supervisor/issuer.h"
#include "net/address.h"
#include "net/trust.h"

namespace gangway::daemon {
namespace {

const ControlHostConfig* with_own_member(const Config& config) {
  const auto* host = std::get_if<ControlHostConfig>(&config.role);
  return host != nullptr && !host->external_store ? host : nullptr;
}

void check_chain(SSL_CTX* context, const net::TlsFiles& files) {
  STACK_OF(X509)* above = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&above));
  const std::shared_ptr<X509_STORE_CTX> chain(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(chain.get(), SSL_CTX_get_cert_store(context),
                      SSL_CTX_get0_certificate(context), above);
  if (X509_verify_cert(chain.get()) == 1) return;
  throw Error(Error::kInvalid, "{} is not valid under {}: {}", files.certificate.string(),
              files.authority.string(),
              X509_verify_cert_error_string(X509_STORE_CTX_get_error(chain.get())));
}

}  // namespace

void check_certificate(const Config& config) {
  net::Credentials credentials(config.tls);
  check_chain(credentials.context(), config.tls);
  if (const auto refusal = net::refusal_of(credentials, credentials.identity()))
    throw Error(Error::kInvalid, "{}; issue a new one", refusal->what());
  if (with_own_member(config) != nullptr) etcd::issuer_in(config.tls.certificate);
  check_member_address(config);
}

void check_member_address(const Config& config) {
  const ControlHostConfig* host = with_own_member(config);
  if (host == nullptr) return;
  const auto address = net::split_address(host->members.at(config.name));
  GANGWAY_CHECK(address.has_value());
  net::Credentials credentials(config.tls);
  X509* own = SSL_CTX_get0_certificate(credentials.context());
  const char* name = address->host.c_str();
  const int has_it =
      net::ip_in(name)
          ? X509_check_ip_asc(own, name, 0)
          : X509_check_host(own, name, 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr);
  if (has_it == 1) return;
  throw Error(Error::kInvalid,
              "the certificate {0} is not for {1}, so the other members of the store cannot call "
              "this one; run: gangway certs issue pki --role control {2}={1}",
              config.tls.certificate.string(), name, config.name);
}

}  // namespace gangway::daemon
