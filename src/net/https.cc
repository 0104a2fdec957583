#include "net/https.h"

namespace gangway::net {
namespace {

constexpr std::pair<Error::Kind, http::status> kStatuses[] = {
    {Error::kInvalid, http::status::bad_request},
    {Error::kNotFound, http::status::not_found},
    {Error::kDenied, http::status::forbidden},
    {Error::kConflict, http::status::conflict},
    {Error::kNoRoom, http::status::insufficient_storage},
    {Error::kCorrupt, http::status::bad_gateway},
    {Error::kUnknown, http::status::service_unavailable},
    {Error::kUnknown, http::status::temporary_redirect},
};

}  // namespace

HttpsStream::HttpsStream(asio::ip::tcp::socket socket, Credentials& credentials)
    : tls(std::move(socket), SSL_new(credentials.context())) {}

http::status status_for(Error::Kind kind) {
  for (const auto& pair : kStatuses) {
    if (pair.first == kind) return pair.second;
  }
  return http::status::internal_server_error;
}

Error::Kind kind_for(http::status status) {
  for (const auto& pair : kStatuses) {
    if (pair.second == status) return pair.first;
  }
  return Error::kFailed;
}

}  // namespace gangway::net
