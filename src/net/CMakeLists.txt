headwater_library(net LINK hw_config hw_proto asio OpenSSL::SSL OpenSSL::Crypto)
