#include "vault/cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/crypto_library.h"
#include "base/error.h"

namespace gangway::vault {
namespace {

using Key = std::array<uint8_t, Cipher::kKeySize>;

Key checked(std::string_view key) {
  if (key.size() != sizeof(Key)) throw Error(Error::kInvalid, "a vault's key is of the wrong size");
  return load<Key>(as_bytes(key).data());
}

class OpenSslCipher : public Cipher {
 public:
  explicit OpenSslCipher(const Key& key) : key_(key) {}

  Tag encrypt(const Nonce& nonce, Bytes header, MutableBytes text) const override {
    const Context context = process(/*encrypting=*/true, nonce, header, text, text.data());
    Tag tag{};
    int size = 0;
    GANGWAY_CHECK(EVP_CipherFinal_ex(context.get(), nullptr, &size) &&
                  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()));
    return tag;
  }

  bool decrypt(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag,
               uint8_t* into) const override {
    const Context context = process(/*encrypting=*/false, nonce, header, text, into);
    Tag expected = tag;
    int size = 0;
    return EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, tag.size(), expected.data()) &&
           EVP_CipherFinal_ex(context.get(), nullptr, &size);
  }

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

  Context process(bool encrypting, const Nonce& nonce, Bytes header, Bytes text,
                  uint8_t* into) const {
    Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    int size = 0;
    GANGWAY_CHECK(
        EVP_CipherInit(context.get(), EVP_aes_256_gcm(), key_.data(), nonce.data(), encrypting) &&
        EVP_CipherUpdate(context.get(), nullptr, &size, header.data(), header.size()) &&
        EVP_CipherUpdate(context.get(), into, &size, text.data(), text.size()));
    return context;
  }

  const Key key_;
};

class IpsecCipher : public Cipher {
 public:
  explicit IpsecCipher(const Key& key) { IMB_AES256_GCM_PRE(ipsec_functions(), key.data(), &key_); }

  Tag encrypt(const Nonce& nonce, Bytes header, MutableBytes text) const override {
    gcm_context_data context{};
    Tag tag{};
    IMB_AES256_GCM_ENC(ipsec_functions(), &key_, &context, text.data(), text.data(), text.size(),
                       nonce.data(), header.data(), header.size(), tag.data(), tag.size());
    return tag;
  }

  bool decrypt(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag,
               uint8_t* into) const override {
    gcm_context_data context{};
    Tag found{};
    IMB_AES256_GCM_DEC(ipsec_functions(), &key_, &context, into, text.data(), text.size(),
                       nonce.data(), header.data(), header.size(), found.data(), found.size());
    return CRYPTO_memcmp(found.data(), tag.data(), tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
};

}  // namespace

std::shared_ptr<const Cipher> Cipher::fastest(std::string_view key) {
  if (ipsec_functions() == nullptr) return portable(key);
  return std::make_shared<IpsecCipher>(checked(key));
}

std::shared_ptr<const Cipher> Cipher::portable(std::string_view key) {
  return std::make_shared<OpenSslCipher>(checked(key));
}

}  // namespace gangway::vault
