from django.db import models

CUSTOMER, TOTAL = "customer_name", "total_cents"
convert_to_total = convert_to_cents = int


class Order(models.Model):
    customer_name = models.CharField(max_length=200)
    total_cents = models.BigIntegerField()
    quantity = models.IntegerField()
    currency = models.CharField(max_length=3)
    note = models.CharField(max_length=255, null=True)

    class Meta:
        db_table = "orders"


class Line(models.Model):
    order = models.ForeignKey(Order, models.CASCADE)
