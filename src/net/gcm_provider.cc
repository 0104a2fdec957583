#include "net/gcm_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/crypto_library.h"

namespace gangway::net {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

// One direction of a connection. For each record OpenSSL gives a nonce, the header and the text,
// and then finishes. The functions below return 1 for success, and fail in any other order.
struct Gcm {
  enum Step { kWantsNonce, kWantsHeader, kWantsText, kFinished };

  alignas(64) gcm_key_data key;
  gcm_context_data record;
  std::array<uint8_t, kNonceSize> nonce;
  std::array<uint8_t, kTagSize> tag;
  Step step = kWantsNonce;
  bool has_key = false;
  bool has_tag = false;  // that a received record must have
  bool encrypts = false;
};

Gcm* make(void*) { return new Gcm{}; }

void destroy(Gcm* gcm) {
  OPENSSL_cleanse(gcm, sizeof *gcm);
  delete gcm;
}

int set_tag(Gcm* gcm, const OSSL_PARAM* params) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return 1;
  if (gcm->encrypts || tag->data == nullptr || tag->data_size != kTagSize) return 0;
  std::memcpy(gcm->tag.data(), tag->data, kTagSize);
  gcm->has_tag = true;
  return 1;
}

template <bool kEncrypts>
int begin(Gcm* gcm, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
          const OSSL_PARAM* params) {
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) {
    return 0;
  }
  if (key != nullptr) IMB_AES128_GCM_PRE(ipsec_functions(), key, &gcm->key);
  if (nonce != nullptr) std::memcpy(gcm->nonce.data(), nonce, kNonceSize);
  gcm->has_key |= key != nullptr;
  gcm->has_tag = false;
  gcm->encrypts = kEncrypts;
  gcm->step = gcm->has_key && nonce != nullptr ? Gcm::kWantsHeader : Gcm::kWantsNonce;
  return set_tag(gcm, params);
}

// The header is the input that has no output.
int update(Gcm* gcm, uint8_t* out, size_t* done, size_t room, const uint8_t* in, size_t size) {
  const IMB_MGR* const with = ipsec_functions();
  if (out == nullptr && gcm->step == Gcm::kWantsHeader) {
    IMB_AES128_GCM_INIT(with, &gcm->key, &gcm->record, gcm->nonce.data(), in, size);
  } else if (out == nullptr || gcm->step != Gcm::kWantsText || room < size) {
    return 0;
  } else if (gcm->encrypts) {
    IMB_AES128_GCM_ENC_UPDATE(with, &gcm->key, &gcm->record, out, in, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(with, &gcm->key, &gcm->record, out, in, size);
  }
  gcm->step = Gcm::kWantsText;
  *done = size;
  return 1;
}

int finish(Gcm* gcm, uint8_t*, size_t* done, size_t) {
  if (gcm->step != Gcm::kWantsText) return 0;
  gcm->step = Gcm::kFinished;
  *done = 0;
  const IMB_MGR* const with = ipsec_functions();
  if (gcm->encrypts) {
    IMB_AES128_GCM_ENC_FINALIZE(with, &gcm->key, &gcm->record, gcm->tag.data(), kTagSize);
    return 1;
  }
  std::array<uint8_t, kTagSize> found{};
  IMB_AES128_GCM_DEC_FINALIZE(with, &gcm->key, &gcm->record, found.data(), kTagSize);
  return gcm->has_tag && CRYPTO_memcmp(found.data(), gcm->tag.data(), kTagSize) == 0;
}

int describe(OSSL_PARAM* params) {
  static constexpr std::pair<const char*, size_t> kFacts[] = {
      {OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
  for (const auto& [name, value] : kFacts) {
    OSSL_PARAM* param = OSSL_PARAM_locate(params, name);
    if (param != nullptr && OSSL_PARAM_set_size_t(param, value) != 1) return 0;
  }
  return 1;
}

int get_tag(Gcm* gcm, OSSL_PARAM* params) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(params, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return describe(params);
  return gcm->encrypts && gcm->step == Gcm::kFinished &&
         OSSL_PARAM_set_octet_string(tag, gcm->tag.data(), kTagSize) == 1;
}

OSSL_DISPATCH entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* list_algorithms(void*, int operation, int* no_cache) {
  static const OSSL_DISPATCH functions[] = {entry(OSSL_FUNC_CIPHER_NEWCTX, make),
                                            entry(OSSL_FUNC_CIPHER_FREECTX, destroy),
                                            entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
                                            entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
                                            entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                            entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                            entry(OSSL_FUNC_CIPHER_GET_PARAMS, describe),
                                            entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_tag),
                                            entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_tag),
                                            {}};
  static const OSSL_ALGORITHM ciphers[] = {{"AES-128-GCM", "provider=gangway", functions}, {}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? ciphers : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out,
                   void**) {
  static const OSSL_DISPATCH functions[] = {
      entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), {}};
  *out = functions;
  return 1;
}

}  // namespace

const char* prefer_fast_gcm() {
  static const OSSL_PROVIDER* const loaded =
      ipsec_functions() != nullptr &&
              OSSL_PROVIDER_add_builtin(nullptr, "gangway", start_provider) == 1
          ? OSSL_PROVIDER_try_load(nullptr, "gangway", /*retain_fallbacks=*/1)
          : nullptr;
  return loaded != nullptr ? "?provider=gangway" : nullptr;
}

}  // namespace gangway::net
