#include "nova/session.h"

#include <set>

#include "base/bytes.h"
#include "base/names.h"
#include "base/pool.h"
#include "nova/shallow_json.h"

namespace gangway::nova {
namespace {

constexpr Duration kBetweenLogins = 2s;  // that fail
// Nova passes a request's id on to nova-compute, whose driver knows Gangway's migrations by it.
constexpr char kRequestIdPrefix[] = "req-67616e67-7761-8079-8000-";

// Ussuri has both versions.
struct Api {
  const char *name, *type, *version;
};
constexpr Api kApis[] = {{"Nova", "compute", "2.84"}, {"Placement", "placement", "1.29"}};

// Each service wraps its message in another way.
std::string message_in(const Json& reply) {
  if (!reply.is_object()) return "";
  for (const Json& value : reply) {
    const Json& error = value.is_array() && !value.empty() ? value[0] : value;
    for (const char* key : {"message", "detail"}) {
      if (error.contains(key) && error[key].is_string()) return error[key];
    }
  }
  return "";
}

// A tenant can give a server group a number of any length, and the parser refuses a whole reply for
// one that overflows a double.
std::string with_short_numbers(std::string json) {
  constexpr size_t kMaxDigits = 100;
  size_t kept = 0, digits = 0;
  for (const char each : json) {
    digits = each >= '0' && each <= '9' ? digits + 1 : 0;
    if (digits <= kMaxDigits) json[kept++] = each;
  }
  json.resize(kept);
  return json;
}

Json read_reply(std::string_view service, const HttpClient::Response& response) {
  Json reply = response.body.empty() ? Json() : parse_shallow(with_short_numbers(response.body));
  const int status = response.status;
  if (status / 100 == 2) {
    if (reply.is_discarded()) throw Error(Error::kUnknown, "{}'s answer is not JSON", service);
    return reply;
  }
  const Error::Kind kind = status == 400                    ? Error::kInvalid
                           : status == 401 || status == 403 ? Error::kDenied
                           : status == 404                  ? Error::kNotFound
                           : status == 409                  ? Error::kConflict
                           : status >= 500                  ? Error::kUnknown
                                                            : Error::kFailed;
  const std::string message = plain_ascii(message_in(reply));
  // A proxy's 404 does not mean that an instance has been deleted.
  throw Error(kind == Error::kNotFound && message.empty() ? Error::kFailed : kind,
              "{} answers {}{}{:.300}", service, status, message.empty() ? "" : ": ", message);
}

}  // namespace

Task<Json> Session::call(Service service, std::string method, std::string path, Json body) {
  const Api& api = kApis[service];
  const Semaphore::Permit permit = co_await calls_.acquire();
  HttpClient::Request request{method, path, {}, body.is_null() ? "" : print_json(body)};
  request.headers["OpenStack-API-Version"] = fmt::format("{} {}", api.type, api.version);
  request.headers["X-OpenStack-Request-ID"] =
      fmt::format("{}{:012x}", kRequestIdPrefix, random_id() >> 16);
  std::string& token = request.headers["X-Auth-Token"];
  for (bool is_repeat = false;; is_repeat = true) {
    co_await log_in(token);
    token = token_;
    const HttpClient::Response response = co_await http_.send(endpoints_[service], request);
    if (response.status != 401 || is_repeat)
      co_return co_await blocking().run([&] { return read_reply(api.name, response); });
  }
}

Json Session::credentials(const std::string& password) const {
  Json auth;
  if (!settings_.application_credential.empty()) {
    auth["identity"]["methods"] = {"application_credential"};
    auth["identity"]["application_credential"] = {{"id", settings_.application_credential},
                                                  {"secret", password}};
  } else {
    auth["identity"]["methods"] = {"password"};
    auth["identity"]["password"]["user"] = {{"name", settings_.user},
                                            {"domain", {{"name", settings_.user_domain}}},
                                            {"password", password}};
    auth["scope"]["project"] = {{"name", settings_.project},
                                {"domain", {{"name", settings_.project_domain}}}};
  }
  return {{"auth", auth}};
}

Task<> Session::log_in(std::string refused_token) {
  const Semaphore::Permit permit = co_await logging_in_.acquire();
  if (!token_.empty() && token_ != refused_token) co_return;
  token_.clear();
  const auto steps = [&]() -> Task<> {
    Endpoint keystone = Endpoint::parse(settings_.auth_url);
    if (!keystone.path.ends_with("/v3")) keystone.path += "/v3";
    const std::string password =
        co_await blocking().run([&] { return read_password(settings_.password_file); });
    const HttpClient::Request request{
        "POST", "/auth/tokens", {}, print_json(credentials(password))};
    const HttpClient::Response response = co_await http_.send(keystone, request);
    const Json reply = read_reply("it", response);
    const Json::json_pointer catalog("/token/catalog");
    if (response.token.empty() || !reply.contains(catalog))
      throw Error(Error::kFailed, "its answer lacks a token or a catalog");
    for (const Service service : {kNova, kPlacement})
      endpoints_[service] = find_in(reply[catalog], kApis[service].type);
    token_ = response.token;
  };
  if (now() >= next_login_) {
    login_failure_ = co_await try_await(steps());
    if (login_failure_) next_login_ = now() + kBetweenLogins;
  }
  if (login_failure_)
    throw Error(Error::kFailed, "logging in at Keystone: {}", login_failure_->what());
}

Endpoint Session::find_in(const Json& catalog, const std::string& type) const {
  std::map<std::string, std::set<std::string>> urls;  // by interface
  for (const Json& service : catalog) {
    if (service.at("type") != type) continue;
    for (const Json& endpoint : service.at("endpoints")) {
      if (settings_.region.empty() || endpoint.value("region_id", Json()) == settings_.region)
        urls[endpoint.at("interface")].insert(endpoint.at("url").get<std::string>());
    }
  }
  std::string interface = settings_.interface;
  if (interface.empty()) interface = urls.contains("internal") ? "internal" : "public";
  if (urls[interface].size() != 1) {
    throw Error(Error::kFailed,
                "its catalog has {} {} endpoints for {}; check nova.region and nova.interface",
                urls[interface].size(), interface, type);
  }
  const Endpoint endpoint = Endpoint::parse(*urls[interface].begin());
  if (!endpoint.has_tls && Endpoint::parse(settings_.auth_url).has_tls) {
    throw Error(Error::kFailed,
                "the {} endpoint for {} has no TLS, unlike nova.auth_url; check nova.interface",
                interface, type);
  }
  return endpoint;
}

}  // namespace gangway::nova
