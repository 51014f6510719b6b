from decimal import Decimal

from django.db import models

CUSTOMER, TOTAL = "customer", "total"


def convert_to_total(cents):
    return Decimal(cents) / 100


def convert_to_cents(total):
    return int(total * 100)


class Order(models.Model):
    customer = models.CharField(max_length=100, db_index=True)
    total = models.DecimalField(max_digits=12, decimal_places=2)
    quantity = models.IntegerField()
    fax = models.CharField(max_length=20, default="none")

    class Meta:
        db_table = "orders"
        constraints = [models.CheckConstraint(name="positive_total", condition=models.Q(total__gte=0))]


class Line(models.Model):
    order = models.ForeignKey(Order, models.CASCADE)
