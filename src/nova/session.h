#pragma once

#include "base/json.h"
#include "nova/http.h"
#include "nova/settings.h"

namespace gangway::nova {

// A login at Keystone, with which it calls the services of that catalog. It logs in at its first
// call, and again when its token is refused. Loop only.
class Session {
 public:
  explicit Session(CloudSettings settings)
      : settings_(std::move(settings)), http_(settings_.ca_file) {}

  enum Service { kNova, kPlacement };
  // A refusal is thrown as kInvalid (400), kDenied, kNotFound or kConflict, with the service's own
  // words. Only after Error::kUnknown may the call have taken effect.
  Task<Json> call(Service service, std::string method, std::string path, Json body = nullptr);

 private:
  Task<> log_in(std::string refused_token);
  Json credentials(const std::string& password) const;
  Endpoint find_in(const Json& catalog, const std::string& type) const;

  const CloudSettings settings_;
  HttpClient http_;
  Semaphore logging_in_;
  Semaphore calls_{16};  // a drain must not take all of Nova's workers
  std::string token_;
  std::array<Endpoint, 2> endpoints_;  // by Service
  std::optional<Error> login_failure_;
  Time next_login_{};
};

}  // namespace gangway::nova
