package dev.waybill.testing.client;

class DbtAdapterPart3Test extends DbtAdapterPart {
  DbtAdapterPart3Test() {
    super(3);
  }
}
